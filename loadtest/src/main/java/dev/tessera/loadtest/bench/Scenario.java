package dev.tessera.loadtest.bench;

/** What a run measures. */
public enum Scenario {
  /** The main traffic alone. */
  MAIN,
  /** A high write rate into one prefix, which is also read and listed. */
  VIRAL,
  /** A high read rate on one object that is being overwritten. */
  HOT_OBJECT,
  /** Uploads and downloads of objects with a mean size of 5 MB. */
  PHOTOS,
  /** One multipart upload, and its download in ranges. */
  MULTIPART,
  /** Paginated listings of the whole data set. */
  RECURSIVE_LIST,
  /** Deletion of the whole data set, 1,000 keys per request. */
  DELETE_OBJECTS;

  /** Returns whether the scenario runs for a given time, and not until its work is done. */
  public boolean isContinuous() {
    return this == MAIN || this == VIRAL || this == HOT_OBJECT || this == PHOTOS;
  }
}
