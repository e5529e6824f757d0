package dev.tessera.gateway.pool;

import dev.tessera.gateway.pool.PoolMetrics.BypassReason;
import dev.tessera.protocol.ObjectKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which tasks of one kind go to an owner. Confined to one scheduler. */
final class OwnerSelector {
  /**
   * An owner gets at most this multiple of an equal share of the tasks. The rest of a hot key or of
   * an unspread bucket runs directly, which needs few peers anyway.
   */
  private static final int MAX_SHARE_FACTOR = 2;

  /** How many tasks an owner may get beyond that share in a burst. */
  private static final int MAX_BURST_TASK_COUNT = 64;

  private final PoolQueues queues;
  private PoolLayout layout = PoolLayout.NONE;
  private List<OwnerChannel> channels = List.of();

  // A leaky bucket for each member. A task fills its owner's by the number of members, and drains
  // each by MAX_SHARE_FACTOR. So a bucket holds its difference to drainedLevel.
  private long[] levels = {};
  private long drainedLevel;

  OwnerSelector(PoolQueues queues) {
    this.queues = queues;
  }

  /** Returns whether tasks may be forwarded. That saves no packet while they are not batched. */
  boolean isEnabled() {
    return queues.context.loop().isDelaying() && queues.membership.countMembers() > 0;
  }

  /**
   * Returns the channel for a task about {@code key} of {@code groupId}, or null to run it here.
   */
  @Nullable OwnerChannel selectChannel(int groupId, ObjectKey key) {
    PoolLayout current = queues.membership.getLayout();
    if (!current.equals(layout)) {
      layout = current;
      channels = queues.listChannels(current);
      levels = new long[channels.size()];
    }
    drainedLevel += MAX_SHARE_FACTOR;
    int index = layout.findOwnerIndex(groupId, key);
    if (!canServe(index)) {
      index = layout.findSubstituteIndex(index, key);
      boolean hasSubstitute = canServe(index);
      countBypass(hasSubstitute ? BypassReason.SUBSTITUTED : BypassReason.UNAVAILABLE);
      if (!hasSubstitute) {
        return null;
      }
    }
    if (layout.isSelf(index)) {
      return null;
    }
    long level = Math.max(levels[index], drainedLevel) + levels.length;
    if (level - drainedLevel > (long) MAX_BURST_TASK_COUNT * levels.length) {
      countBypass(BypassReason.HOT);
      return null;
    }
    levels[index] = level;
    return channels.get(index);
  }

  private boolean canServe(int memberIndex) {
    return layout.isSelf(memberIndex)
        || (layout.isLive(memberIndex) && channels.get(memberIndex).isUsable());
  }

  private void countBypass(BypassReason reason) {
    queues.context.metrics().countBypass(reason);
  }
}
