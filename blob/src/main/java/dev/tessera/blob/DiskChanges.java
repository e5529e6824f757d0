package dev.tessera.blob;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.disk.DiskAdmission.Intent;
import dev.tessera.blob.disk.DiskRefusal;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.DiskTable.Status;
import dev.tessera.blob.node.Peers;
import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.blob.DiskRpc;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the {@code tessera disk} commands, one at a time. Blocks. */
record DiskChanges(DiskSet disks, DiskSupervisor supervisor, DiskReporter reporter, Peers peers) {
  /** Below the timeout of the command's call. */
  private static final long MAX_WAIT_SECONDS = 20;

  private static final Logger LOG = LoggerFactory.getLogger(DiskChanges.class);

  DiskRpc.DiskList changeDisk(DiskRpc.ChangeDisk request) {
    peers.checkReceiver(request.nodeId());
    if (!peers.getMap().allowsWireVersion(WireVersions.VERSION_4)) {
      throw createRejection("this needs 'tessera upgrade finalize' first");
    }
    try {
      Path directory = Path.of(request.directory()).normalize();
      if (!directory.isAbsolute()) {
        throw createRejection("the path is not absolute");
      }
      switch (request.action()) {
        case ADD -> addDisk(directory, Intent.ADD);
        case REPLACE -> addDisk(directory, Intent.REPLACE);
        case DRAIN -> drainDisk(directory);
        case REMOVE -> removeDisk(directory);
      }
      LOG.info("An operator has applied action={} to directory={}", request.action(), directory);
    } catch (IOException | InvalidPathException failure) {
      throw createRejection(failure.toString());
    }
    return new DiskRpc.DiskList(reporter.describeDisks());
  }

  private void addDisk(Path directory, Intent intent) throws IOException {
    Disk disk = disks.findDisk(directory);
    Entry entry = findEntry(directory);
    if (intent == Intent.REPLACE && entry == null && disk == null) {
      throw createRejection("the node has no such disk. Use 'tessera disk add'");
    }
    Disk.Fault fault = disk == null ? null : disk.findFault();
    if (fault != null && fault.state() == State.HUNG) {
      throw createRejection(fault.reason() + ". Run 'tessera disk remove', and add the new disk");
    }
    if (disk != null && disk.getService() != null) {
      if (intent == Intent.REPLACE) {
        throw createRejection(
            "its disk is online. Drain and remove that, and then add the new one");
      }
      setStatus(requireNonNull(entry), Status.ACTIVE);
      return;
    }
    Disk opening = disk != null ? disk : disks.createDisk(directory);
    try {
      if (!awaitOperation(disk != null ? disk.requestOpening(intent) : opening.start(intent))
          && opening.getGeneration() == 0
          && !opening.isNodeDirectory()) {
        throw createRejection("it has not responded for " + MAX_WAIT_SECONDS + " s");
      }
    } catch (RpcException rejection) {
      if (disk == null) {
        var _ = disks.removeDisk(opening);
      }
      throw rejection;
    }
  }

  private void drainDisk(Path directory) throws IOException {
    Entry entry = findEntry(directory);
    Disk disk = disks.findDisk(directory);
    if (entry == null || disk == null || disk.getService() == null) {
      throw createRejection(
          entry == null && disk == null
              ? "the node has no such disk"
              : "its disk is offline. Use 'tessera disk remove'");
    }
    long liveBytes = reporter.describeDisk(disk, disks.getRegistry().getTable()).liveBytes();
    long freeBytes =
        reporter.describeDisks().stream()
            .filter(other -> !other.directory().equals(entry.directory()))
            .mapToLong(DiskReport::freeBytes)
            .sum();
    if (entry.status() == Status.ACTIVE && freeBytes <= liveBytes) {
      throw createRejection(
          "it has liveBytes=%d, and the node's other disks have freeBytes=%d. Add a disk first, or decommission the node"
              .formatted(liveBytes, freeBytes));
    }
    setStatus(entry, Status.DRAINING);
  }

  private void removeDisk(Path directory) throws IOException {
    Entry entry = findEntry(directory);
    Disk disk = disks.findDisk(directory);
    if (entry == null && disk == null) {
      throw createRejection("the node has no such disk");
    }
    DiskRegistry registry = disks.getRegistry();
    State state =
        disk == null ? State.MISSING : reporter.describeDisk(disk, registry.getTable()).state();
    if (state != State.DRAINED && (!state.isFault() || state == State.SLOW)) {
      throw createRejection(
          "its disk is "
              + state.name().toLowerCase(Locale.ROOT)
              + ". Run 'tessera disk drain', and wait until it is drained");
    }
    boolean isConfigured = registry.getLayout().settings().dataDirectories().contains(directory);
    supervisor.placeVolumes();
    registry.editTable(table -> {
      long id = entry != null ? entry.id() : new SecureRandom().nextLong(1, Long.MAX_VALUE);
      table.removeDisk(id, peers.getMap());
      if (isConfigured) {
        table.putDisk(
            new Entry(
                id,
                directory.toString(),
                entry == null ? 0 : entry.generation(),
                Status.REMOVED,
                false));
      }
      return table;
    });
    if (disk == null) {
      return;
    }
    DiskService service = disk.getService();
    CompletableFuture<Void> closing = disks.removeDisk(disk);
    // A late write, which was never acknowledged, would show in the closed store's counters.
    if (state == State.DRAINED
        && awaitOperation(closing)
        && service != null
        && service.getStore().getIndex().computeLiveBytes() == 0) {
      registry.deleteStore(directory, requireNonNull(entry).id());
    }
  }

  private @Nullable Entry findEntry(Path directory) {
    Entry entry = disks.getRegistry().getTable().findDisk(directory.toString());
    return entry == null || entry.status() == Status.REMOVED ? null : entry;
  }

  private void setStatus(Entry entry, Status status) throws IOException {
    disks
        .getRegistry()
        .editTable(table -> {
          Entry current = table.findDisk(entry.id());
          if (current != null) {
            table.putDisk(current.withStatus(status));
          }
          return table;
        });
  }

  /** Returns whether {@code operation} has ended. If not, it continues, and the report shows it. */
  private static boolean awaitOperation(CompletableFuture<Void> operation) {
    try {
      operation.get(MAX_WAIT_SECONDS, TimeUnit.SECONDS);
      return true;
    } catch (ExecutionException failure) {
      Throwable cause = requireNonNull(failure.getCause());
      throw createRejection(
          cause instanceof DiskRefusal ? String.valueOf(cause.getMessage()) : cause.toString());
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private static RpcException createRejection(String reason) {
    return new RpcException(RpcException.Code.INVALID, reason);
  }
}
