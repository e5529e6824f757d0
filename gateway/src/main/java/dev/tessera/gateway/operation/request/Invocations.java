package dev.tessera.gateway.operation.request;

import static dev.tessera.s3.SdkHeaders.findInvocationId;
import static dev.tessera.s3.SdkHeaders.parseAttemptNumber;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.rpc.WireVersions;
import dev.tessera.s3.Operation;
import dev.tessera.s3.RequestHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the headers by which the AWS SDKs relate the attempts of one call. */
public final class Invocations {
  private static final Pattern UUID_FORM =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** The SDK for PHP hashes its host name, the time in microseconds and a random number. */
  private static final Pattern MD5_FORM = Pattern.compile("[0-9a-f]{32}");

  private Invocations() {}

  /** Returns the invocation for a {@link Mutation.CheckAttempt}, or null if it is not checked. */
  static @Nullable Invocation findCheckedInvocation(
      Request request, String qualifier, MetadataClient metadata) {
    return canIdentifyRetries(request, metadata)
        ? findInvocation(request, Mutation.CheckAttempt.ORDER_CHECK, qualifier, metadata)
        : null;
  }

  /** Returns whether a retry of this call differs from a new call that reuses its ID. */
  static boolean canIdentifyRetries(Request request, MetadataClient metadata) {
    RequestHeaders headers = request.head.headers();
    return parseAttemptNumber(headers) > 0 || hasUniqueId(headers, metadata);
  }

  public static boolean isRetry(Request request) {
    return parseAttemptNumber(request.head.headers()) > 1;
  }

  /** Returns whether the request may be a retry although its attempt number does not say so. */
  static boolean mayBeRepeated(Request request, MetadataClient metadata) {
    RequestHeaders headers = request.head.headers();
    return hasUniqueId(headers, metadata) || hashSignature(headers, metadata) != 0;
  }

  /**
   * The hash covers the content, so a client that reuses an ID for other data loses nothing.
   *
   * @param qualifier see {@link CallTarget#qualifier}
   */
  static @Nullable Invocation findInvocation(
      Request request, Mutation mutation, String qualifier, MetadataClient metadata) {
    RequestHeaders headers = request.head.headers();
    if (findInvocationId(headers) == null) {
      return null;
    }
    boolean hasCallRows = metadata.allowsWireVersion(WireVersions.VERSION_3);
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
          // Each attempt has its own upload ID, which only the rows of calls can replace.
          case Mutation.CreateUpload create when !hasCallRows || !hasRandomId(headers) ->
              create.upload().uploadId();
          default -> "";
        };
    long callHash = computeCallHash(request);
    // Before wire version 3, the hashes must equal those of the previous release's gateways.
    if (hasCallRows && !qualifier.isEmpty()) {
      callHash ^= new InvocationHashes().hashLines(qualifier);
    }
    boolean hasUniqueId = hasUniqueId(headers, metadata);
    Invocation.Kind kind = hasCallRows ? selectKind(request) : null;
    return new Invocation(
        new InvocationHashes().hashMutation(callHash, mutation, content),
        hasUniqueId ? 0 : parseAttemptNumber(headers),
        callHash,
        kind,
        hasUniqueId,
        hasCallRows ? findResponseDetails(request, mutation) : null,
        markReusedConnection(hashSignature(headers, metadata), request),
        mayReuseId(headers, metadata));
  }

  /** Returns whether a numbered attempt that equals a retry may also belong to a new call. */
  static boolean mayReuseId(RequestHeaders headers, MetadataClient metadata) {
    return metadata.allowsWireVersion(WireVersions.VERSION_3)
        && parseAttemptNumber(headers) > 0
        && !hasRandomId(headers);
  }

  static boolean hasCallRow(Request request, MetadataClient metadata) {
    return findInvocationId(request.head.headers()) != null
        && metadata.allowsWireVersion(WireVersions.VERSION_3);
  }

  /** {@code request} has an invocation ID. */
  static long computeCallHash(Request request) {
    return new InvocationHashes()
        .hashLines(
            request.getAccessKey().id(),
            String.valueOf(findInvocationId(request.head.headers())),
            request.exchange.getRequest().method().name(),
            request.head.bucket(),
            request.exchange.getRequest().uri());
  }

  /**
   * Browsers, libcurl, aiohttp and proxies send an attempt again if its connection fails. The
   * signature covers the date, so a new call has the same one only within a second.
   */
  private static long hashSignature(RequestHeaders headers, MetadataClient metadata) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    return authorization != null
            && metadata.allowsWireVersion(WireVersions.VERSION_3)
            && parseAttemptNumber(headers) > 0
        ? new InvocationHashes().hashLines(authorization)
        : 0;
  }

  /** See {@link Invocation#isRepetition}. */
  private static long markReusedConnection(long signatureHash, Request request) {
    if (signatureHash == 0 || hasRandomId(request.head.headers())) {
      return signatureHash;
    }
    return request.exchange.reusesConnection()
        ? signatureHash | Invocation.REUSED_CONNECTION_BIT
        : signatureHash & ~Invocation.REUSED_CONNECTION_BIT;
  }

  /**
   * Returns whether an SDK draws a new ID for each call, but does not count its attempts. The AWS
   * CRT repeats {@code attempt=1}, and the legacy retry mode of the SDK for Ruby sends no number.
   */
  static boolean hasUniqueId(RequestHeaders headers, MetadataClient metadata) {
    String userAgent = headers.get(HttpHeaderNames.USER_AGENT, "");
    return hasRandomId(headers)
        && metadata.allowsWireVersion(WireVersions.VERSION_3)
        && (userAgent.contains("CRTS3NativeClient")
            || (userAgent.contains("aws-sdk-") && parseAttemptNumber(headers) == 0));
  }

  /**
   * The SDK for C++, whose IDs are in upper case, repeats them in forked processes. Those calls
   * equal its repeated attempts, and must not be dropped.
   */
  private static boolean hasRandomId(RequestHeaders headers) {
    String id = findInvocationId(headers);
    return id != null
        && !isSdkForCpp(headers)
        && (UUID_FORM.matcher(id).matches()
            || (MD5_FORM.matcher(id).matches()
                && headers.get(HttpHeaderNames.USER_AGENT, "").contains("aws-sdk-php")));
  }

  private static boolean isSdkForCpp(RequestHeaders headers) {
    return headers.get(HttpHeaderNames.USER_AGENT, "").contains("aws-sdk-cpp");
  }

  private static @Nullable ResponseDetails findResponseDetails(Request request, Mutation mutation) {
    boolean isCopy = selectKind(request) == Invocation.Kind.COPY;
    VersionId sourceId = request.copySourceVersionId;
    return switch (mutation) {
      case Mutation.PutObject put when isCopy ->
          new ResponseDetails(put.object().summary().lastModifiedMillis(), sourceId, "");
      case Mutation.PutPart put when isCopy ->
          new ResponseDetails(put.part().summary().lastModifiedMillis(), sourceId, "");
      case Mutation.CreateUpload create -> new ResponseDetails(0, null, create.upload().uploadId());
      default -> null;
    };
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
}
