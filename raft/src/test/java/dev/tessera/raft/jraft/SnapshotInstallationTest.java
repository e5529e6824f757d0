package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.FileDamage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender that has truncated its log starts beside a receiver that needs its snapshot. */
class SnapshotInstallationTest {
  @TempDir Path directory;
  @AutoClose TestGroup group;
  private TestNode sender;
  private TestNode receiver;
  private TestNode third;

  @ParameterizedTest
  @CsvSource({".sst,false", "CURRENT,false", "MANIFEST,false", "meta-copy,false", ".sst,true"})
  void damagedSnapshotRebuildsTheSenderAndNotTheReceiver(String name, boolean isUnreadable)
      throws IOException {
    startSender(_ -> {});
    Path file = findSnapshotFile(name);
    if (isUnreadable) {
      FileDamage.makeUnreadable(file);
    } else {
      damageSnapshotFile(file);
    }

    group.restartNode(receiver);

    waitUntil(() -> sender.failure.isDone() || receiver.failure.isDone());
    assertThat(receiver.failure).isNotDone();
    assertThat(sender.failure.join()).isInstanceOf(CorruptDataException.class);
    assertThat(receiver.state.listKeys()).hasSizeGreaterThanOrEqualTo(10);
    group.restartNode(sender);
    group.restartNode(third);
    group.nodes.forEach(group::assertComplete);
  }

  @Test
  void scrubFindsADamagedManifestOfTheSnapshot() throws IOException {
    startSender(node -> node.scrubPeriod = Duration.ofMillis(200));
    damageSnapshotFile(findSnapshotFile("MANIFEST"));

    waitUntil(() -> sender.failure.isDone());
    assertThat(sender.failure.join()).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedOrMissingSnapshotIsCorruptionAtTheStart(boolean isMissing) throws IOException {
    startSender(_ -> {});
    sender.stop();
    Path file = findSnapshotFile("__raft_snapshot_meta");
    if (isMissing) {
      DurableFiles.deleteDirectory(file.getParent());
    } else {
      FileDamage.flipByte(file, 1);
    }

    group.restartNode(sender);

    waitUntil(() -> sender.failure.isDone());
    assertThat(sender.failure.join()).isInstanceOf(CorruptDataException.class);
  }

  /** A link to itself cannot be opened, like any file of a process without free descriptors. */
  @Test
  void failureToOpenTheSnapshotDiscardsNothing() throws IOException {
    startSender(_ -> {});
    sender.stop();
    Path file = findSnapshotFile("__raft_snapshot_meta");
    Path original = Files.move(file, directory.resolve("original"));
    Files.createSymbolicLink(file, file);
    group.restartNode(sender);
    waitUntil(() -> sender.failure.isDone());
    sender.stop();
    Files.move(original, file, StandardCopyOption.REPLACE_EXISTING);

    group.restartNode(sender);

    assertThat(sender.host.summarizeLog(TestNode.GROUP).isIntact()).isTrue();
  }

  @Test
  void installsASnapshotFromAnIpv6Address() throws IOException {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null,
        "No IPv6 loopback address");
    startSender(node -> node.address = "[::1]:0");
    assertThat(sender.self.address()).startsWith("[::1]:");

    group.restartNode(receiver);

    group.assertComplete(receiver);
  }

  @Test
  void downloadsASnapshotOnlyOnceTheDiskHasRoom() throws IOException {
    startSender(_ -> {});
    receiver.minFreeBytes = Long.MAX_VALUE;
    group.restartNode(receiver);
    await()
        .during(Duration.ofSeconds(4))
        .atMost(Duration.ofSeconds(60))
        .failFast(() -> receiver.state.listKeys().size() > 10 || receiver.failure.isDone())
        .until(() -> true);

    receiver.minFreeBytes = 0;
    group.restartNode(receiver);

    group.assertComplete(receiver);
  }

  @Test
  void namesTheSenderOfASnapshotForWhichTheDiskHasNoRoom() throws IOException {
    startSender(_ -> {});
    receiver.minFreeBytes = Long.MAX_VALUE;

    group.restartNode(receiver);

    waitUntil(() ->
        sender
            .self
            .address()
            .equals(receiver.host.findBlockedSnapshotSender(TestNode.GROUP, /* appliedTerm= */ 1)));
    assertThat(sender.host.findBlockedSnapshotSender(TestNode.GROUP, /* appliedTerm= */ 1))
        .isNull();
  }

  private void startSender(Consumer<TestNode> configureNode) throws IOException {
    group = new TestGroup(directory, configureNode);
    group.addCoordinator();
    sender = group.nodes.get(0);
    receiver = group.nodes.get(1);
    third = group.nodes.get(2);
    group.writeKeys(10, 16);
    group.assertComplete(receiver);
    long receiverLastIndex = receiver.host.summarizeLog(TestNode.GROUP).lastIndex();
    receiver.stop();
    // A leader keeps its log for a follower that has responded to it.
    group.restartNode(sender);
    group.restartNode(third);
    waitUntil(() -> {
      group.writeKeys(20, 8000);
      return sender.findFirstLogIndex() > receiverLastIndex + 10
          && third.findFirstLogIndex() > receiverLastIndex + 10;
    });
    group.assertComplete(sender);
    third.stop();
    sender.snapshotLogBytes = 32 << 20; // No later snapshot replaces the damaged one.
    group.restartNode(sender);
  }

  private Path findSnapshotFile(String name) throws IOException {
    Path snapshot =
        DurableFiles.listDirectory(sender.getReplicaDirectory().resolve("snapshots")).getFirst();
    return DurableFiles.listDirectory(snapshot).stream()
        .filter(file -> file.getFileName().toString().contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** Replaces the file, so that the live store keeps its link to the intact one. */
  private static void damageSnapshotFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[file.endsWith("CURRENT") ? content.length - 2 : content.length / 2] ^= 1;
    DurableFiles.replaceFile(file, content);
  }
}
