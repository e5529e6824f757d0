package dev.tessera.cli.statuspage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cli.Programs;
import dev.tessera.cli.admin.Diagnosis;
import dev.tessera.cli.statuspage.SnapshotCollector.Group;
import dev.tessera.cli.statuspage.SnapshotCollector.Snapshot;
import dev.tessera.node.TrafficReporter;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders the page in headless Chromium, from snapshots in which a witness fails over. */
class StatusPageIT {
  private static final String MARKUP = "<img src=x>";

  private final AtomicInteger snapshotCount = new AtomicInteger();
  @TempDir private Path profileDirectory;
  @AutoClose private StatusPageServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = new StatusPageServer(0, () -> createSnapshot(snapshotCount.incrementAndGet()));
  }

  @Test
  void showsRatesAndWitnessFailoverWithNamesAsText() {
    assertThat(Programs.renderPage(server.getUrl(), profileDirectory))
        .contains("<span class=\"good\">healthy</span>")
        .contains("<dt>Requests/s</dt><dd>2K</dd>", "<dt>Cache hit rate</dt><dd>90 %</dd>")
        .contains("witness witness-1 → witness-2", "<line class=\"marker\"")
        .containsPattern("<path d=\"M[\\d.,]+L")
        .contains("photos/&lt;img src=x&gt;/")
        .containsSubsequence("Heaviest users", "alice", "bob")
        .doesNotContain(MARKUP);
  }

  @Test
  void showsNothingWithoutTheToken() {
    assertThat(Programs.renderPage(server.getUrl() + "0", profileDirectory))
        .contains("not authorized");
    assertThat(snapshotCount).hasValue(0);
  }

  private static Snapshot createSnapshot(int number) {
    NodeInfo node =
        new NodeInfo(
            new NodeRef(1, "127.0.0.1:1"), MARKUP, NodeInfo.Role.STORAGE, "a", "", true, false);
    int epoch = number < 3 ? 1 : 2;
    long requestCount = 1_000L * number;
    return new Snapshot(
        500L * number,
        true,
        new Diagnosis(Diagnosis.Health.HEALTHY, List.of()),
        List.of(
            new ClusterStatus.NodeStatus(node, NodeHealth.LIVE, 1, 12, 2_000, 1_000, 1_000, 0, 0)),
        new ClusterStatus.VolumeSummary(0, 0, 0, 0, 0),
        List.of(new Group(1, "open", epoch, "storage-1", "witness-" + epoch, 2_000, 0, 0)),
        List.of(
            new TrafficReporter.Report(
                2,
                requestCount,
                0,
                900L * number,
                100L * number,
                List.of(1L),
                List.of(requestCount),
                List.of(new TrafficReporter.PrefixRate("photos/" + MARKUP + "/", 10)))),
        List.of(createUserRate("alice", 5), createUserRate("bob", 8), createUserRate("alice", 5)));
  }

  private static TrafficReporter.UserRate createUserRate(String sessionName, int rate) {
    return new TrafficReporter.UserRate(
        new TrafficReporter.User("KEY", sessionName, 1_800_000_000), rate, rate, 0, MARKUP + "/");
  }
}
