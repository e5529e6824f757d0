package dev.tessera.gateway.operation.request;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.admission.Caller;
import dev.tessera.gateway.encryption.EncryptionHeaders;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.gateway.operation.retry.ClientProfile;
import dev.tessera.gateway.session.Session;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.SdkHeaders;
import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.server.Exchange;
import dev.tessera.s3.server.S3Response;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state of one request, filled in as it is parsed and authenticated. */
public final class Request implements Requester, ClientConnection, Caller {
  public final Exchange exchange;

  /** The start of the request, plus the time that it has asked to wait. */
  public long startNanos = System.nanoTime();

  public final RequestTrace trace = new RequestTrace(startNanos);
  public S3Request head;

  /** The PUT that the fields of a form upload stand for. */
  public @Nullable S3Request formHead;

  public @Nullable Operation operation;

  /** Null before the authentication, and for an unsigned read. */
  public @Nullable AccessKey accessKey;

  /** The ID of the bucket whose policy alone has allowed this read, or 0. */
  long publicBucketId;

  /** Set if temporary credentials signed the request. {@link #accessKey} is then their parent. */
  public @Nullable Session session;

  /**
   * Set if authentication failed because the session or the access key had ended, but so recently
   * that an earlier attempt may have a call row. {@link #accessKey} then serves only to find that
   * row.
   */
  public boolean hasEndedCredentials;

  public EncryptionHeaders encryption = EncryptionHeaders.NONE;

  public PayloadSigning signing = PayloadSigning.UNSIGNED;

  /** Set when the last byte of a request that may write has been read. */
  public @Nullable WriteDeadline deadline;

  /** Set for a request that may write. */
  private @Nullable RetryState retryState;

  /** The lost dates of the object that the request has read last. */
  List<LostDates> lostDates = List.of();

  /** Completes when the operation has ended, with or without success. */
  public final CompletableFuture<Boolean> responseReady = new CompletableFuture<>();

  private final Authenticator authenticator;
  private final Responder responder;
  private final List<Runnable> authorizationChecks = new ArrayList<>(2);
  private boolean hasOutcome;

  public Request(
      Exchange exchange, S3Request head, Authenticator authenticator, Responder responder) {
    this.responder = responder;
    this.authenticator = authenticator;
    this.exchange = exchange;
    this.head = head;
  }

  /** Keeps a wait that the client has asked for out of the latency metrics and the logs. */
  public void excludeWait(long nanos) {
    startNanos += nanos;
    trace.excludeTime(nanos);
  }

  /** Ends the request. Call this or {@link #sendError} exactly once. */
  public void sendResponse(S3Response response) {
    if (recordOutcome()) {
      responder.sendResponse(this, response);
    }
  }

  public void sendError(Throwable failure) {
    if (recordOutcome()) {
      responder.sendError(this, PublicReads.maskFailure(this, failure));
    }
  }

  /** A second response would be taken for that of the connection's next request. */
  private boolean recordOutcome() {
    boolean isFirst = !hasOutcome;
    hasOutcome = true;
    if (!isFirst) {
      Failures.logDefect(
          new IllegalStateException("The request has a second outcome"), exchange.getRequestId());
    }
    return isFirst;
  }

  @Override
  public boolean isWaiting() {
    return exchange.isConnected();
  }

  @Override
  public long getReadNanos() {
    return exchange.getReadNanos();
  }

  @Override
  public long pollArrivalNanos() {
    return exchange.pollArrivalNanos();
  }

  @Override
  public long getEarliestSendNanos() {
    return exchange.getEarliestSendNanos();
  }

  @Override
  public long getHeldNanos() {
    return exchange.getHeldNanos();
  }

  @Override
  public long solicitFin() {
    return exchange.solicitFin();
  }

  WriteSource createWriteSource(
      @Nullable ClientConnection connection, @Nullable Invocation invocation) {
    return new WriteSource(requireNonNull(deadline), connection, invocation);
  }

  /** Runs {@code check}, which throws to deny, now and in each {@link #recheckAuthorization}. */
  public void checkAuthorization(Runnable check) {
    check.run();
    authorizationChecks.add(check);
  }

  /**
   * Fails unless the access key and the buckets' policies, in their current state, still allow this
   * request.
   */
  public CompletableFuture<?> recheckAuthorization() {
    return authenticator.findKey(getAccessKey().id()).thenAccept(this::authorizeWithKey);
  }

  /** Like {@link #recheckAuthorization}, but throws. Returns false if that call has to wait. */
  boolean tryRecheckAuthorization() {
    AccessKey current = authenticator.findCachedKey(getAccessKey().id());
    if (current != null) {
      authorizeWithKey(current);
    }
    return current != null;
  }

  private void authorizeWithKey(AccessKey current) {
    if (!current.secret().equals(getAccessKey().secret())) {
      throw S3Error.ACCESS_DENIED.withMessage("The secret key changed during the request.");
    }
    if (retryState != null) {
      retryState.checkDuration();
    }
    checkSessionExpiration();
    accessKey = current;
    authorizationChecks.forEach(Runnable::run);
  }

  /** See {@link Authenticator#findBucket}. */
  @Nullable Bucket findBucket(String name) {
    return authenticator.findBucket(name);
  }

  public boolean isPublicRead() {
    return publicBucketId != 0;
  }

  /** Returns {@code aws:userid}. For a session, that is the {@code AssumedRoleId}. */
  public String formatUserId() {
    if (accessKey == null) {
      return "anonymous";
    }
    return session == null ? accessKey.id() : accessKey.id() + ":" + session.name();
  }

  /** See {@link Authenticator#identifyDeletedKey}. */
  void identifyDeletedKey() {
    authenticator.identifyDeletedKey(this);
  }

  RetryState getRetryState() {
    return requireNonNull(retryState);
  }

  void setRetryState(RetryState state) {
    retryState = state;
  }

  /** Returns the client of a request that may write. */
  public ClientProfile getClient() {
    return getRetryState().client;
  }

  @Override
  public int getAttemptNumber() {
    return retryState != null
        ? retryState.client.attemptNumber()
        : SdkHeaders.parseAttemptNumber(head.headers());
  }

  @Override
  public int hashTarget() {
    return exchange.getRequest().uri().hashCode();
  }

  @Override
  public int hashUser() {
    if (accessKey == null) {
      return ANONYMOUS_USER;
    }
    int keyHash = accessKey.id().hashCode();
    // An application may give all of its sessions one name.
    return session == null
        ? keyHash
        : 31 * (31 * keyHash + session.name().hashCode())
            + Long.hashCode(session.expirationSeconds());
  }

  private void checkSessionExpiration() {
    if (session != null) {
      session.checkExpiration(System.currentTimeMillis() / 1000);
    }
  }

  String describeCaller() {
    return "accessKeyId="
        + getAccessKey().id()
        + (session == null ? "" : " session=" + session.name());
  }

  /** Returns the caller and its address, for the audit log. */
  String describeActor() {
    return describeCaller()
        + " client="
        + (exchange.getRemoteAddress() instanceof InetSocketAddress address
            ? address.getHostString()
            : "-");
  }

  public AccessKey getAccessKey() {
    return requireNonNull(accessKey);
  }
}
