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
  /** A GET of the {@link SharedKey}. */
  SHARED_GET,
  SHARED_HEAD,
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

  public RequestClass getRequestClass() {
    return switch (this) {
      case GET, SHARED_GET, CONDITIONAL_GET, READ_VERSION -> RequestClass.CONTENT_READ;
      case HEAD, SHARED_HEAD, LIST, LIST_VERSIONS -> RequestClass.METADATA_READ;
      case PUT, OVERWRITE, DELETE, DELETE_VERSION, DELETE_OBJECTS, UPLOAD_PART, OTHER ->
          RequestClass.WRITE;
    };
  }

  public boolean isRead() {
    return getRequestClass() != RequestClass.WRITE;
  }
}
