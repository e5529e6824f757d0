package dev.tessera.protocol.metadata;

import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.WireVersions;
import org.jspecify.annotations.Nullable;

/**
 * A precondition that the state machine evaluates atomically with a write.
 *
 * @param ifMatch the required entity tag without quotes, {@code *} for any object, or null
 * @param ifAbsent whether the key must have no object
 * @param keepsVersions whether the write must not destroy an object or a noncurrent version
 * @param source for a copy onto its own key, the version that it has read; needs wire version 3
 */
public record Condition(
    @Nullable String ifMatch, boolean ifAbsent, boolean keepsVersions, @Nullable Source source) {
  public static final Condition NONE = new Condition(null, false);

  /**
   * A version of the written key that must be unchanged.
   *
   * @param versionId null for the current object
   * @param keepsContent whether the new object takes over the content and the parts of that
   *     version, which the mutation then omits. In a bucket with versions, the result is {@link
   *     MutationStatus#CONTENT_REQUIRED}. Needs {@link #KEPT_CONTENT_VERSION}.
   */
  public record Source(@Nullable VersionId versionId, long fingerprint, boolean keepsContent) {
    public static final int KEPT_CONTENT_VERSION = WireVersions.VERSION_4;

    /**
     * Covers only what a copy writes. The replicas of a cluster that was upgraded from wire version
     * 1 may differ in an object's time, and a rotation of the master key changes no content.
     */
    public static Source of(@Nullable VersionId versionId, ObjectRecord object) {
      ObjectRecord copied =
          new ObjectRecord(
              object.summary(),
              object.content().withEncryption(null),
              object.headers(),
              object.tags(),
              object.checksum(),
              null);
      return new Source(versionId, copied.withLastModified(0).computeFingerprint(), false);
    }

    public boolean matches(ObjectRecord object) {
      return fingerprint == of(versionId, object).fingerprint;
    }

    public Source withKeptContent() {
      return new Source(versionId, fingerprint, true);
    }
  }

  public Condition(@Nullable String ifMatch, boolean ifAbsent) {
    this(ifMatch, ifAbsent, false);
  }

  public Condition(@Nullable String ifMatch, boolean ifAbsent, boolean keepsVersions) {
    this(ifMatch, ifAbsent, keepsVersions, null);
  }

  public Condition withSource(Source newSource) {
    return new Condition(ifMatch, ifAbsent, keepsVersions, newSource);
  }

  /** See {@link Source#keepsContent}. */
  public boolean keepsContent() {
    return source != null && source.keepsContent;
  }

  public Condition withKeptVersions() {
    return new Condition(ifMatch, ifAbsent, true, source);
  }

  /** Returns whether {@code object} meets {@link #ifMatch} and {@link #ifAbsent}. */
  public boolean permitsReplacing(ObjectRecord object) {
    return !ifAbsent
        && (ifMatch == null || ifMatch.equals("*") || ifMatch.equals(object.summary().etag()));
  }
}
