package dev.tessera.gateway.operation;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteDeadline;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.server.Exchange;
import org.jspecify.annotations.Nullable;

/** The state of one request, filled in as it is parsed and authenticated. */
final class Request implements Requester {
  final Exchange exchange;
  S3Request head;
  @Nullable Operation operation;
  @Nullable AccessKey accessKey;
  PayloadSigning signing = PayloadSigning.UNSIGNED;

  /** Set when the last byte of a request that may write has been read. */
  @Nullable WriteDeadline deadline;

  Request(Exchange exchange, S3Request head) {
    this.exchange = exchange;
    this.head = head;
  }

  @Override
  public boolean isWaiting() {
    return exchange.isConnected();
  }

  WriteDeadline getDeadline() {
    return requireNonNull(deadline);
  }

  AccessKey getAccessKey() {
    return requireNonNull(accessKey);
  }
}
