package dev.tessera.node;

import dev.tessera.disk.FormerDirectories;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.raft.jraft.HostEraser;
import dev.tessera.raft.jraft.JraftHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Combines how far the parts of a node with a disk have erased. Thread-safe. */
final class ErasureReporter {
  private final HostEraser replicas;
  private final List<Supplier<ErasureReport>> parts = new CopyOnWriteArrayList<>();

  /** The data of the node's earlier IDs, which only an operator deletes. */
  private final List<Path> formerDirectories;

  private final LongSupplier storedMillis;

  /** {@code storedMillis} returns the cluster's erased time that {@code disk} had at the start. */
  ErasureReporter(Node.Disk disk, LongSupplier storedMillis) throws IOException {
    this.storedMillis = storedMillis;
    replicas = disk.raftHost().getEraser();
    formerDirectories = FormerDirectories.listBeside(disk.dataDirectory());
  }

  void addPart(Supplier<ErasureReport> part) {
    parts.add(part);
  }

  /** Touches the disk only while it has a former directory. */
  ErasureReport getReport() {
    return Stream.of(
            formerDirectories.stream()
                .filter(Files::exists)
                .map(path -> ErasureReport.ofMetadata(0, "delete " + path).withLimit(0)),
            replicas.describeReplicas().stream().map(this::createReport),
            parts.stream().map(Supplier::get))
        .flatMap(Function.identity())
        .reduce(ErasureReport.NO_DATA, ErasureReport::merge);
  }

  /** A replica without a time of its own is as clean as the cluster was when its disk last ran. */
  private ErasureReport createReport(HostEraser.ReplicaStatus replica) {
    return ErasureReport.ofMetadata(replica.erasedBeforeMillis(), replica.groupName())
        .withLimit(replica.limitMillis() == 0 ? storedMillis.getAsLong() : replica.limitMillis());
  }

  static List<TaskStatus> describeTasks(JraftHost raftHost) {
    return raftHost.getEraser().describeReplicas().stream()
        .map(replica ->
            new TaskStatus(
                "erase-" + replica.groupName(),
                0,
                replica.passCount(),
                replica.failureCount(),
                replica.failure(),
                new TaskStatus.Backlog(replica.remainingBytes(), TaskStatus.Backlog.BYTES),
                0))
        .toList();
  }
}
