package dev.tessera.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a leader stops proposing, given the disks of its voters. */
class ExhaustedDisksTest {
  private static final NodeRef SELF = new NodeRef(1, "self");
  private static final NodeRef FIRST = new NodeRef(2, "first");
  private static final NodeRef SECOND = new NodeRef(3, "second");
  private static final DiskHealth.Condition FULL = new DiskHealth.Condition(false, true, false);
  private static final DiskHealth.Condition EXHAUSTED = new DiskHealth.Condition(false, true, true);

  private final Followers followers = new Followers();

  @Test
  void continuesWhileAMajorityHasFreeBlocks() {
    reportDisk(FIRST, FULL);
    reportDisk(SECOND, FULL);
    assertThat(isExhausted(EXHAUSTED)).isFalse();

    reportDisk(SECOND, EXHAUSTED);
    assertThat(isExhausted(FULL)).isFalse();
    assertThat(isExhausted(EXHAUSTED)).isTrue();
  }

  @Test
  void doesNotCountOnASilentVoter() {
    assertThat(isExhausted(FULL)).isFalse();

    reportDisk(FIRST, EXHAUSTED);
    assertThat(isExhausted(FULL)).isTrue();
  }

  @Test
  void acceptsNewDataBesideOneExhaustedFollower() {
    reportDisk(FIRST, FULL);
    assertThat(followers.isAnyDiskFull()).isTrue();

    reportDisk(FIRST, EXHAUSTED);
    assertThat(followers.isAnyDiskFull()).isFalse();
  }

  private boolean isExhausted(DiskHealth.Condition ownDisk) {
    return followers.isDiskExhausted(List.of(SELF, FIRST, SECOND), SELF, ownDisk);
  }

  private void reportDisk(NodeRef node, DiskHealth.Condition disk) {
    followers.recordResponse(
        new Envelope("test", node, SELF.id(), null, null, disk, null, 0, false),
        AppendEntriesRequest.newBuilder().buildPartial(),
        AppendEntriesResponse.newBuilder().setSuccess(true).buildPartial());
  }
}
