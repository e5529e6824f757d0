package dev.tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Bodies;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.Arrays;

/** Checks that no object with a body is proposed before its bytes are durable. */
final class BodyChecker implements SimulatedGroup.Observer {
  static final int BODY_LENGTH = Bodies.MAX_ROW_CONTENT_LENGTH + 1;

  private final Cluster cluster;

  BodyChecker(Cluster cluster) {
    this.cluster = cluster;
  }

  static byte[] createBody(String etag) {
    return Arrays.copyOf(etag.getBytes(UTF_8), BODY_LENGTH);
  }

  /** Returns what all copies of {@code mutation} have in common, whoever has stored its body. */
  static Mutation removeBody(Mutation mutation) {
    return hasBodyLength(mutation) ? Bodies.replaceBody(mutation, null) : mutation;
  }

  private static boolean hasBodyLength(Mutation mutation) {
    return mutation instanceof Mutation.PutObject put
        && put.object().summary().size() == BODY_LENGTH;
  }

  @Override
  public void onProposed(SimulatedGroup group, GroupCommand command) {
    if (command instanceof GroupCommand.Batch batch) {
      int batchIndex = 0;
      for (WriteRequest request : batch.requests()) {
        for (Mutation mutation : request.mutations()) {
          boolean isStale = Arrays.binarySearch(batch.staleIndexes(), batchIndex++) >= 0;
          if (hasBodyLength(mutation)) {
            checkObject(((Mutation.PutObject) mutation).object(), isStale);
          }
        }
      }
    }
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {}

  private void checkObject(ObjectRecord object, boolean isStale) {
    String etag = object.summary().etag();
    if (object.content().inlineBytes().length > 0) {
      reportViolation("The log has the body of etag=" + etag);
    } else if (!object.content().blobs().isEmpty()) {
      BlobRef blob = object.content().blobs().getFirst();
      if (!cluster.getBlobDisks().isDurable(blob, createBody(etag))) {
        reportViolation("etag=" + etag + " was proposed before its " + blob + " was durable");
      }
    } else if (!isStale) {
      reportViolation("etag=" + etag + " was proposed without its bytes");
    }
  }

  private void reportViolation(String message) {
    cluster.getSimulator().reportViolation(Invariant.DURABLE_BODY, message);
  }
}
