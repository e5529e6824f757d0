package dev.tessera.s3;

import org.jspecify.annotations.Nullable;

/**
 * A bucket setting that cannot be changed. Reading it gives Amazon S3's response for a bucket
 * without the feature, because clients take any other error for an unknown or enabled setting.
 */
public enum FixedSetting {
  ACCELERATE("accelerate"),
  ACL("acl"),
  LOGGING("logging"),
  OWNERSHIP_CONTROLS("ownershipControls"),
  REPLICATION("replication"),
  REQUEST_PAYMENT("requestPayment"),
  TAGGING("tagging"),
  WEBSITE("website");

  private final String subresource;

  FixedSetting(String subresource) {
    this.subresource = subresource;
  }

  /** Returns the setting that the query of {@code request} names, or null. */
  public static @Nullable FixedSetting find(S3Request request) {
    for (FixedSetting setting : values()) {
      if (request.getParameter(setting.subresource) != null) {
        return setting;
      }
    }
    return null;
  }

  public String getSubresource() {
    return subresource;
  }
}
