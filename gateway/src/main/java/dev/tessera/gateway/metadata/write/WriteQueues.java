package dev.tessera.gateway.metadata.write;

import dev.tessera.gateway.metadata.directory.GroupCalls;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The queues of metadata writes on one batch loop. */
public final class WriteQueues {
  private final GroupCalls calls;
  private final RandomGenerator random;
  private final Map<Integer, GroupWriter> writers = new HashMap<>();

  /** {@code random} makes request IDs unique, and is used on the loop's scheduler. */
  public WriteQueues(GroupCalls calls, RandomGenerator random) {
    this.calls = calls;
    this.random = random;
  }

  GroupCalls getCalls() {
    return calls;
  }

  /** Called on the scheduler of {@code write}. */
  void submitWrite(int groupId, PendingWrite write) {
    calls
        .getLoop()
        .submitTask(() -> writers.computeIfAbsent(groupId, this::createWriter).addWrite(write));
  }

  private GroupWriter createWriter(int groupId) {
    return new GroupWriter(groupId, calls, random.nextLong());
  }
}
