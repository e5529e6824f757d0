package dev.tessera.gateway.trace;

import dev.tessera.rpc.NodeRef;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The time that one request has spent in each {@link Stage}, and the nodes that it has called. No
 * mark allocates. The stages belong to the request's event loop. Any thread may record a node or a
 * retry; a race can only lose such a record.
 */
public final class RequestTrace {
  private static final int STAGE_COUNT = Stage.values().length;

  /** Three copies of a blob, a leader, a witness, and one replacement. */
  static final int MAX_NODE_COUNT = 6;

  private final long[] stageNanos = new long[STAGE_COUNT];
  private final @Nullable NodeRef[] nodes = new NodeRef[MAX_NODE_COUNT];
  private long startNanos;
  private long stageStartNanos;
  private Stage stage = Stage.PROCESSING;
  private int retryCount;

  /** Starts in {@link Stage#PROCESSING} at {@code startNanos}, a {@link System#nanoTime}. */
  public RequestTrace(long startNanos) {
    this.startNanos = startNanos;
    stageStartNanos = startNanos;
  }

  /** Reads the clock, unless the request is in {@code next} already. A stage may recur. */
  public void enterStage(Stage next) {
    if (next != stage) {
      enterStage(next, System.nanoTime());
    }
  }

  /** The same for a caller that has just read {@link System#nanoTime}. */
  public void enterStage(Stage next, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - stageStartNanos);
    stageNanos[stage.getIndex()] += elapsedNanos;
    stageStartNanos += elapsedNanos;
    stage = next;
  }

  /** Removes {@code nanos}, which the request has spent in its current stage. */
  public void excludeTime(long nanos) {
    startNanos += nanos;
    stageStartNanos += nanos;
  }

  /** Records a call to {@code node}. Beyond the limit, it replaces the latest node. */
  public void recordNode(NodeRef node) {
    int index = 0;
    while (index < MAX_NODE_COUNT - 1 && nodes[index] != null && !node.equals(nodes[index])) {
      index++;
    }
    nodes[index] = node;
  }

  /** Counts an internal call that was repeated or hedged for this request. */
  public void recordRetry() {
    retryCount++;
  }

  /** Returns the sum of the stages that have ended. */
  long getTotalNanos() {
    return stageStartNanos - startNanos;
  }

  long getStageNanos(Stage ended) {
    return stageNanos[ended.getIndex()];
  }

  List<NodeRef> listNodes() {
    return Arrays.stream(nodes).filter(Objects::nonNull).toList();
  }

  int getRetryCount() {
    return retryCount;
  }
}
