package dev.tessera.gateway.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.metadata.CopyDetails;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.rpc.WireVersions;
import dev.tessera.s3.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the headers by which the AWS SDKs relate the attempts of one call. */
final class Invocations {
  private static final String INVOCATION_ID = "amz-sdk-invocation-id";
  private static final Pattern ATTEMPT = Pattern.compile("attempt=([0-9]{1,6})");

  private Invocations() {}

  /** Returns the invocation for a {@link Mutation.CheckAttempt}, or null if it is not checked. */
  static @Nullable Invocation findCheckedInvocation(Request request, MetadataClient metadata) {
    return canIdentifyRetries(request, metadata)
        ? findInvocation(request, Mutation.CheckAttempt.ORDER_CHECK, metadata)
        : null;
  }

  /** Returns whether a retry of this call differs from a new call that reuses its ID. */
  static boolean canIdentifyRetries(Request request, MetadataClient metadata) {
    HttpHeaders headers = request.head.headers();
    return parseAttemptNumber(headers) > 0 || hasUniqueId(headers, metadata);
  }

  static boolean isRetry(Request request) {
    return parseAttemptNumber(request.head.headers()) > 1;
  }

  /** The hash covers the content, so a client that reuses an ID for other data loses nothing. */
  static @Nullable Invocation findInvocation(
      Request request, Mutation mutation, MetadataClient metadata) {
    HttpHeaders headers = request.head.headers();
    String invocationId = headers.get(INVOCATION_ID);
    if (invocationId == null) {
      return null;
    }
    String content =
        switch (mutation) {
          case Mutation.PutObject put -> put.object().summary().etag();
          case Mutation.PutPart put -> put.part().summary().etag();
          case Mutation.SetTags setTags -> setTags.tags().toString();
          // One DeleteObjects call may name several versions of a key.
          case Mutation.DeleteVersion delete -> delete.versionId().format();
          case Mutation.SetRetention set -> String.valueOf(set.retention());
          case Mutation.SetLegalHold set -> set.legalHold().name();
          case Mutation.ChangeSettings change -> Long.toString(change.settings().revision());
          // Each attempt has its own upload ID, which its response names.
          case Mutation.CreateUpload create -> create.upload().uploadId();
          default -> "";
        };
    byte[] call =
        String.join(
                "\n",
                request.getAccessKey().id(),
                invocationId,
                request.exchange.getRequest().method().name(),
                request.head.bucket(),
                request.exchange.getRequest().uri())
            .getBytes(UTF_8);
    long callHash = computeHash(call);
    byte[] change = (mutation.getClass().getSimpleName() + "\n" + content + "\n").getBytes(UTF_8);
    byte[] key = mutation.key().getName();
    boolean hasUniqueId = hasUniqueId(headers, metadata);
    Invocation.Kind kind =
        metadata.allowsWireVersion(WireVersions.VERSION_3) ? selectKind(request) : null;
    return new Invocation(
        computeHash(
            ByteBuffer.allocate(Long.BYTES + change.length + key.length)
                .putLong(callHash)
                .put(change)
                .put(key)
                .array()),
        hasUniqueId ? 0 : parseAttemptNumber(headers),
        callHash,
        kind,
        hasUniqueId,
        kind == Invocation.Kind.COPY ? findCopyDetails(request, mutation) : null);
  }

  /**
   * Returns whether an SDK draws a new ID for each call, but does not count its attempts. The AWS
   * CRT repeats {@code attempt=1}, and the legacy retry mode of the SDK for Ruby sends no number.
   */
  private static boolean hasUniqueId(HttpHeaders headers, MetadataClient metadata) {
    String userAgent = headers.get(HttpHeaderNames.USER_AGENT, "");
    return headers.contains(INVOCATION_ID)
        && metadata.allowsWireVersion(WireVersions.VERSION_3)
        && (userAgent.contains("CRTS3NativeClient")
            || (userAgent.contains("aws-sdk-") && parseAttemptNumber(headers) == 0));
  }

  private static @Nullable CopyDetails findCopyDetails(Request request, Mutation mutation) {
    ObjectSummary summary =
        switch (mutation) {
          case Mutation.PutObject put -> put.object().summary();
          case Mutation.PutPart put -> put.part().summary();
          default -> null;
        };
    return summary == null
        ? null
        : new CopyDetails(summary.lastModifiedMillis(), request.copySourceVersionId);
  }

  private static Invocation.Kind selectKind(Request request) {
    if (request.hasChangedBucket) {
      return Invocation.Kind.FINISHED_CHANGE;
    }
    return request.operation == Operation.COPY_OBJECT
            || request.operation == Operation.UPLOAD_PART_COPY
        ? Invocation.Kind.COPY
        : Invocation.Kind.WRITE;
  }

  /** Returns 0 without an invocation ID or an attempt number. */
  private static int parseAttemptNumber(HttpHeaders headers) {
    Matcher attempt = ATTEMPT.matcher(headers.get("amz-sdk-request", ""));
    return headers.contains(INVOCATION_ID) && attempt.find()
        ? Integer.parseInt(attempt.group(1))
        : 0;
  }

  private static long computeHash(byte[] bytes) {
    UUID digest = UUID.nameUUIDFromBytes(bytes);
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
