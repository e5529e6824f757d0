package dev.tessera.loadtest.workload;

import java.util.Locale;

/** The unit in which requests are mixed and reported. */
public enum Operation {
  GET,
  HEAD,
  CONDITIONAL_GET,
  LIST,
  PUT,
  OVERWRITE,
  DELETE,
  /** A GET or HEAD with {@code versionId}. */
  READ_VERSION,
  LIST_VERSIONS,
  DELETE_VERSION,
  DELETE_OBJECTS,
  UPLOAD_PART,
  /** Requests on a bucket, and the start and end of a multipart upload. */
  OTHER;

  /** Returns the name used in flags and reports, such as {@code conditional-get}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  boolean isRead() {
    return this == GET
        || this == HEAD
        || this == CONDITIONAL_GET
        || this == LIST
        || this == READ_VERSION
        || this == LIST_VERSIONS;
  }
}
