package dev.tessera.gateway.operation.retry;

import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.s3.server.Exchange;
import org.jspecify.annotations.Nullable;

/** An authenticated request with an invocation ID, as the call rows identify it. */
public final class CallAttempt {
  private final ClientProfile client;
  private final InvocationHashes hashes;
  private final long callHash;
  private final long signatureHash;

  /** {@code exchange} is a request to {@code bucketName} that {@code accessKeyId} has signed. */
  public CallAttempt(
      ClientProfile client,
      String accessKeyId,
      String bucketName,
      Exchange exchange,
      InvocationHashes hashes) {
    this.client = client;
    this.hashes = hashes;
    callHash =
        hashes.hashLines(
            accessKeyId,
            client.invocationId(),
            exchange.getRequest().method().name(),
            bucketName,
            exchange.getRequest().uri());
    signatureHash = hashSignature(exchange.reusesConnection());
  }

  public long getCallHash() {
    return callHash;
  }

  /**
   * Describes this attempt for {@code mutation}. Its hash covers the content, so a client that
   * reuses an ID for other data loses nothing.
   *
   * @param qualifier see {@link CallTarget#qualifier}
   * @param response what this attempt will report, if a retry could not derive it
   */
  public Invocation createInvocation(
      Mutation mutation,
      String qualifier,
      Invocation.Kind kind,
      @Nullable ResponseDetails response) {
    long rowHash = qualifier.isEmpty() ? callHash : callHash ^ hashes.hashLines(qualifier);
    return new Invocation(
        hashes.hashMutation(rowHash, mutation, describeContent(mutation)),
        client.ignoresAttemptNumbers() ? 0 : client.attemptNumber(),
        rowHash,
        kind,
        client.ignoresAttemptNumbers(),
        response,
        signatureHash,
        client.mayReuseId());
  }

  private String describeContent(Mutation mutation) {
    return switch (mutation) {
      case Mutation.PutObject put -> put.object().summary().etag();
      case Mutation.PutPart put -> put.part().summary().etag();
      case Mutation.SetTags setTags -> setTags.tags().toString();
      // One DeleteObjects call may name several versions of a key.
      case Mutation.DeleteVersion delete -> delete.versionId().format();
      case Mutation.SetRetention set -> String.valueOf(set.retention());
      case Mutation.SetQuota set -> set.quota() == null ? "" : Long.toString(set.quota().bytes());
      case Mutation.SetLegalHold set -> set.legalHold().name();
      case Mutation.ChangeSettings change -> Long.toString(change.settings().revision());
      // Each attempt has its own upload ID. Only a certain retry may get that of another.
      case Mutation.CreateUpload create when client.mayReuseId() || !client.canIdentifyRetries() ->
          create.upload().uploadId();
      default -> "";
    };
  }

  /**
   * The signature covers the date, so a new call has the same one only within a second. See {@link
   * Invocation#isRepetition}.
   */
  private long hashSignature(boolean reusesConnection) {
    String signature = client.signature();
    if (signature == null || client.idKind() == ClientProfile.IdKind.UNVERIFIED) {
      return 0;
    }
    long hash = hashes.hashLines(signature);
    if (client.idKind() != ClientProfile.IdKind.REUSED) {
      return hash;
    }
    return reusesConnection
        ? hash | Invocation.REUSED_CONNECTION_BIT
        : hash & ~Invocation.REUSED_CONNECTION_BIT;
  }
}
