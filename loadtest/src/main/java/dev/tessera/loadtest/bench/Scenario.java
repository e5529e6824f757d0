package dev.tessera.loadtest.bench;

import java.util.EnumSet;

/** What a run measures. */
public enum Scenario {
  /** The main traffic alone. */
  MAIN,
  /** A high write rate into one prefix, which is also read and listed. */
  VIRAL,
  /** A high read rate on one object that is being overwritten. */
  HOT_OBJECT,
  /** The main traffic with a fifth of its reads on one key, which all generators overwrite. */
  SHARED_KEY,
  /** Uploads and downloads of objects with a mean size of 5 MB. */
  PHOTOS,
  /** Uploads of photos and videos of up to 256 MB. */
  BULK_UPLOAD,
  /** Transfers of 3 MiB beside thousands of transfers of 64 MiB at 32 KiB/s. */
  SLOW_CLIENTS,
  /** Small uploads into one prefix, whose bodies follow their heads after 100 ms. */
  SLOW_UPLOADS,
  /** Uploads of photos in packets of 1,400 bytes, 4 ms apart. */
  CELLULAR_UPLOADS,
  /** Thousands of connections, each with a request every 30 s. */
  IDLE_CONNECTIONS,
  /** Reads that each open a connection. */
  NEW_CONNECTIONS,
  /** Hundreds of writers of one key, whose bodies follow their heads after 100 ms. */
  CONTENDED_KEY,
  /** Listings of a large prefix that has a few writes. */
  BUSY_LISTINGS,
  /** Listings of prefixes without their final slash, beside a few writes. */
  PARTIAL_PREFIXES,
  /** Reads of popular objects of 300 KiB. */
  PREVIEWS,
  /** Reads of popular ranges of 16 KiB of one large object. */
  VIDEO_RANGES,
  /** Copies of one large object onto its own key. */
  METADATA_COPIES,
  /** Downloads of photos at 1 MiB/s. */
  SLOW_DOWNLOADS,
  /** The main traffic at twice the rate of a closed loop, without retries. */
  OVERLOAD,
  /** One user lists a large prefix without a pause. */
  NOISY_LISTINGS,
  /** One user downloads photos without a pause. */
  NOISY_DOWNLOADS,
  /** One user uploads photos without a pause. */
  NOISY_UPLOADS,
  /** One user sends PUTs that its session does not allow, without a pause. */
  NOISY_DENIED_PUTS,
  /** One user reads one key without a pause. */
  NOISY_HOT_KEY,
  /** One multipart upload, and its download in ranges. */
  MULTIPART,
  /** Paginated listings of the whole data set. */
  RECURSIVE_LIST,
  /** Deletion of the whole data set, 1,000 keys per request. */
  DELETE_OBJECTS;

  /** Returns whether a phase without the scenario's shape is measured first, for comparison. */
  public boolean hasControl() {
    return EnumSet.range(SLOW_UPLOADS, NOISY_HOT_KEY).contains(this);
  }

  /** Returns whether the scenario runs for a given time, and not until its work is done. */
  public boolean isContinuous() {
    return this != MULTIPART && this != RECURSIVE_LIST && this != DELETE_OBJECTS;
  }
}
