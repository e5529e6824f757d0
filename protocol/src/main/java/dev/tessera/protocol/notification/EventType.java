package dev.tessera.protocol.notification;

/** What has happened to an object, with its name in Amazon's events. The order is stored. */
public enum EventType {
  CREATED_BY_PUT("ObjectCreated:Put"),
  CREATED_BY_POST("ObjectCreated:Post"),
  CREATED_BY_COPY("ObjectCreated:Copy"),
  CREATED_BY_COMPLETION("ObjectCreated:CompleteMultipartUpload"),
  REMOVED("ObjectRemoved:Delete"),
  MARKER_CREATED("ObjectRemoved:DeleteMarkerCreated"),
  EXPIRED("LifecycleExpiration:Delete"),
  EXPIRY_MARKER_CREATED("LifecycleExpiration:DeleteMarkerCreated"),
  TAGS_PUT("ObjectTagging:Put"),
  TAGS_DELETED("ObjectTagging:Delete"),
  RETENTION_PUT("ObjectRetention:Put");

  private final String eventName;

  EventType(String eventName) {
    this.eventName = eventName;
  }

  /**
   * Returns the {@link #getBit bits} of the types that a configuration selects with {@code
   * pattern}, such as {@code s3:ObjectCreated:*}, or 0 if there is none.
   */
  public static int parseMask(String pattern) {
    int mask = 0;
    for (EventType type : values()) {
      String category = type.eventName.substring(0, type.eventName.indexOf(':'));
      if (pattern.equals("s3:" + type.eventName) || pattern.equals("s3:" + category + ":*")) {
        mask |= type.getBit();
      }
    }
    return mask;
  }

  /** Returns the name without {@code s3:}, as in a delivered event. */
  public String getEventName() {
    return eventName;
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the stored format.
  public int getBit() {
    return 1 << ordinal();
  }

  /** Returns whether the event describes the removal of content, and so has no size or ETag. */
  public boolean isRemoval() {
    return this == REMOVED
        || this == MARKER_CREATED
        || this == EXPIRED
        || this == EXPIRY_MARKER_CREATED;
  }
}
