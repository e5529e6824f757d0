package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.entity.Task;
import dev.tessera.raft.jraft.ComparisonEntry.HashPage;
import dev.tessera.raft.jraft.ComparisonEntry.PassResult;
import dev.tessera.rpc.NodeRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The leader's part in the comparison of replicas. Confined to the replica's control thread. */
final class ComparisonLeader {
  /** With one page for each call of {@link #runStep}, this limits the rate to 7 MiB/s. */
  static final int PAGE_BYTES = 1 << 20;

  private static final long PAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Request(long id, long sentNanos, Map<Integer, PageReport> reportsByNodeId) {}

  private final ReplicaNode node;
  private final NodeRef self;
  private final StateMachineDriver<?> driver;
  private final Membership membership;
  private final ComparisonReplica replica;
  private @Nullable ComparisonPass pass;
  private @Nullable Request request;
  private long passTerm;

  ComparisonLeader(
      ReplicaNode node,
      NodeRef self,
      StateMachineDriver<?> driver,
      Membership membership,
      ComparisonReplica replica) {
    this.node = node;
    this.self = self;
    this.driver = driver;
    this.membership = membership;
    this.replica = replica;
  }

  void addReport(PageReport report) {
    if (request != null && request.id() == report.requestId()) {
      request.reportsByNodeId().put(report.nodeId(), report);
    } else if (report.requestId() == PageReport.UNSOLICITED_ID && driver.getLeaderTerm() != 0) {
      replica.recordCopyReport();
      // A result without a majority has already scheduled the next pass.
      if (pass == null && !replica.lacksMajority()) {
        replica.requestPass();
      }
    }
  }

  /** Runs on every replica. A leader evaluates the last page, and requests the next one. */
  void runStep() {
    long term = driver.getLeaderTerm();
    if (term != passTerm) {
      passTerm = term;
      ComparisonCursor cursor = term == 0 ? null : replica.getCursor();
      pass = cursor == null ? null : new ComparisonPass(cursor);
      request = null;
    }
    List<NodeRef> voters = driver.getVoters();
    NodeRef leader = driver.getLeader();
    if (leader != null && voters.contains(self)) {
      replica.reportCopy(leader);
    }
    if (term == 0 || voters.size() < 2 || (pass == null && !replica.isPassDue())) {
      return;
    }
    if (pass == null) {
      replica.markPassStarted();
      pass = new ComparisonPass();
    }
    if (request != null) {
      Map<Integer, PageReport> received = request.reportsByNodeId();
      List<PageReport> reports =
          voters.stream().map(voter -> received.get(voter.id())).filter(Objects::nonNull).toList();
      if (reports.size() < voters.size()
          && System.nanoTime() - request.sentNanos() < PAGE_TIMEOUT_NANOS) {
        return;
      }
      request = null;
      PassResult result = reports.size() == voters.size() ? pass.addPage(reports) : null;
      if (result != null) {
        pass = null;
        replica.scheduleRetry(); // In case the result does not commit.
        appendEntry(result);
        return;
      }
    }
    if (voters.stream().allMatch(voter -> voter.equals(self) || membership.isResponsive(voter))) {
      request =
          new Request(ThreadLocalRandom.current().nextLong(), System.nanoTime(), new HashMap<>());
      appendEntry(
          new HashPage(
              request.id(),
              self,
              pass.getStartKey(),
              PAGE_BYTES,
              replica.allowsCursors() ? pass.getCursor() : null));
    }
  }

  private void appendEntry(ComparisonEntry entry) {
    node.apply(new Task(entry.encodeEntry(), null, passTerm));
  }
}
