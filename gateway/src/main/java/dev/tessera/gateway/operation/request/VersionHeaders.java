package dev.tessera.gateway.operation.request;

import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.Timestamps;
import dev.tessera.s3.server.S3Response;
import io.netty.util.AsciiString;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Version IDs in requests and responses. */
public final class VersionHeaders {
  private static final AsciiString VERSION_ID = AsciiString.cached("x-amz-version-id");
  private static final String DELETE_MARKER = "x-amz-delete-marker";

  private VersionHeaders() {}

  /** Returns the {@code versionId} parameter, or null. */
  public static @Nullable VersionId findVersionId(S3Request head) {
    return parseVersionId(head.getParameter("versionId"));
  }

  public static @Nullable VersionId parseVersionId(@Nullable String text) {
    VersionId id = text == null ? null : VersionId.parse(text);
    if (text != null && id == null) {
      throw S3Error.INVALID_ARGUMENT.withMessage("versionId=" + text + " is invalid.");
    }
    return id;
  }

  /** Names {@code version}, unless it is null, in {@code response}. */
  public static S3Response setVersion(S3Response response, @Nullable VersionInfo version) {
    if (version == null) {
      return response;
    }
    response.setHeader(VERSION_ID, version.id().format());
    return version.deleteMarker() ? response.setHeader(DELETE_MARKER, "true") : response;
  }

  /** Like {@link #setVersion}. The response to an upload does not name the null version. */
  public static S3Response setNewVersion(S3Response response, ObjectRecord object) {
    return object.getVersion().id().isNull() ? response : setVersion(response, object.version());
  }

  /**
   * Returns the error for an absent version, or for an absent object if {@code requestedId} is
   * null.
   */
  public static S3Exception createNotFound(@Nullable VersionId requestedId) {
    return requestedId == null ? Failures.createNoSuchKey() : Failures.createNoSuchVersion();
  }

  /**
   * Returns the object that a read has found, or throws.
   *
   * @param requestedId null for a read of the current object
   */
  static ObjectRecord requireObject(Optional<ObjectRecord> found, @Nullable VersionId requestedId) {
    if (found.isEmpty()) {
      throw createNotFound(requestedId);
    }
    ObjectRecord object = found.get();
    if (object.isDeleteMarker()) {
      S3Exception error =
          requestedId == null
              ? Failures.createNoSuchKey()
              : Failures.createDeleteMarkerError()
                  .addHeader("Allow", "DELETE")
                  .addHeader(
                      "Last-Modified",
                      Timestamps.formatHttp(object.summary().lastModifiedMillis()));
      throw error
          .addHeader(DELETE_MARKER, "true")
          .addHeader(VERSION_ID.toString(), object.getVersion().id().format());
    }
    if (requestedId == null) {
      return object;
    }
    // Any other ID than null has only ever named this content.
    return requestedId.isNull()
        ? object.withVersion(object.getVersion())
        : object.withReplacedMillis(0);
  }
}
