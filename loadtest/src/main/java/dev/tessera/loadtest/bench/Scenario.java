package dev.tessera.loadtest.bench;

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
  /** One multipart upload, and its download in ranges. */
  MULTIPART,
  /** Paginated listings of the whole data set. */
  RECURSIVE_LIST,
  /** Deletion of the whole data set, 1,000 keys per request. */
  DELETE_OBJECTS;

  /** Returns whether the scenario runs for a given time, and not until its work is done. */
  public boolean isContinuous() {
    return this != MULTIPART && this != RECURSIVE_LIST && this != DELETE_OBJECTS;
  }
}
