package dev.tessera.blob;

import dev.tessera.blob.disk.DiskAdmission.Intent;
import dev.tessera.blob.disk.DiskRefusal;
import dev.tessera.blob.node.BackgroundScheduler;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.ResourceExhaustion;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One data directory. Its thread has the disk admitted, opens the store, closes it after a failure
 * and tries again, so a disk that hangs blocks no thread but its own. The getters never block.
 *
 * <p>The node's own directory has no label, because the node's identity covers it, and its failure
 * halts the node.
 */
final class Disk {
  private static final long RETRY_MILLIS = 1_000;
  private static final long MAX_PROBE_DELAY_MILLIS = 2_000;

  /** After this many failures within the period, a disk stays closed until an operator adds it. */
  private static final int MAX_FAILURE_COUNT = 3;

  private static final long FAILURE_PERIOD_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);

  /** Why the store is not open. */
  record Fault(State state, String reason) {}

  private record Request(Intent intent, CompletableFuture<Void> result) {}

  private static final Fault OPENING = new Fault(State.OPENING, "");

  private final Path directory;
  private final DiskRegistry registry;
  private final DiskLayout layout;
  private final SharedServices shared;
  private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(16);
  private final Deque<Long> failureNanos = new ArrayDeque<>();
  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile Fault fault = OPENING;
  private volatile @Nullable DiskService service;
  private volatile @Nullable LabelProbe probe;
  private volatile @Nullable Long diskId;
  private volatile @Nullable CompletableFuture<@Nullable Throwable> runEnd;
  private volatile long attemptStartNanos = System.nanoTime();

  Disk(Path directory, DiskRegistry registry, SharedServices shared) {
    this.directory = directory;
    this.registry = registry;
    this.shared = shared;
    layout = registry.getLayout();
  }

  /** The result completes when the store is open, or fails with the reason why it is not. */
  CompletableFuture<Void> start(Intent intent) {
    CompletableFuture<Void> result = requestOpening(intent);
    Thread.ofPlatform().name("blob-disk").daemon().start(this::repeatRuns);
    return result;
  }

  /** Like {@link #start}, for a disk whose store is closed. */
  CompletableFuture<Void> requestOpening(Intent intent) {
    Request request = new Request(intent, new CompletableFuture<>());
    if (!requests.offer(request)) {
      request.result().completeExceptionally(new DiskRefusal(State.HUNG, "it does not respond"));
    }
    return request.result();
  }

  /** The result completes when the store and the label are closed. */
  CompletableFuture<Void> stop() {
    stopRequest.complete(null);
    CompletableFuture<@Nullable Throwable> current = runEnd;
    if (current != null) {
      current.complete(null);
    }
    var _ = requestOpening(Intent.AUTOMATIC);
    return termination;
  }

  private void repeatRuns() {
    try {
      while (true) {
        Request request = requests.poll(RETRY_MILLIS, TimeUnit.MILLISECONDS);
        attemptStartNanos = System.nanoTime();
        if (stopRequest.isDone()) {
          return;
        } else if (request != null) {
          failureNanos.clear();
          runStore(request);
        } else if (failureNanos.size() < MAX_FAILURE_COUNT) {
          runStore(new Request(Intent.AUTOMATIC, new CompletableFuture<>()));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      termination.complete(null);
    }
  }

  /** Returns when the disk has been refused, has failed or has been stopped. */
  private void runStore(Request request) {
    try {
      DiskRegistry.Admission admitted = registry.admitDisk(directory, request.intent());
      diskId = admitted.label().diskId();
      try {
        serveDisk(admitted, request);
      } finally {
        diskId = null;
        registry.releaseDisk(admitted.label().diskId());
      }
    } catch (DiskRefusal refusal) {
      setFault(new Fault(refusal.getState(), String.valueOf(refusal.getMessage())));
      request.result().completeExceptionally(refusal);
    } catch (IOException | RuntimeException failure) {
      if (!isNodeDirectory()) {
        if (!isDiskFailure(failure)) {
          Futures.reportUncaught(failure);
        }
        setFault(new Fault(State.FAILED, describeFailure(failure)));
      } else {
        fault = new Fault(State.FAILED, describeFailure(failure));
      }
      request.result().completeExceptionally(failure);
    }
  }

  private void serveDisk(DiskRegistry.Admission admitted, Request request)
      throws IOException, DiskRefusal {
    CompletableFuture<@Nullable Throwable> end = new CompletableFuture<>();
    runEnd = end;
    if (stopRequest.isDone()) {
      return;
    }
    if (isNodeDirectory()) {
      serveStore(admitted, request, end);
      return;
    }
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockDirectory(lockFile);
      registry.checkMount(directory, admitted);
      if (admitted.hasOtherAge() && layout.settings().separatesIndexes()) {
        layout.prepareIndex(directory, admitted.label().diskId(), /* isStale= */ true);
      }
      admitted.label().replaceFile(directory);
      registry.recordLabel(admitted.label());
      try (LabelProbe running =
          new LabelProbe(directory, admitted.label(), failure -> endRun(end, failure))) {
        probe = running;
        fault = OPENING;
        DurableFiles.createDirectories(layout.getNodeData(directory));
        Files.setPosixFilePermissions(
            layout.getNodeData(directory), PosixFilePermissions.fromString("rwx------"));
        serveStore(admitted, request, end);
      } catch (IOException | UncheckedIOException failure) {
        endRun(end, failure);
        throw failure;
      } finally {
        probe = null;
        countFailure(end.getNow(null));
      }
    }
  }

  private void lockDirectory(FileChannel lockFile) throws IOException {
    try {
      if (lockFile.tryLock() == null) {
        throw new IOException("Another process is using directory=" + directory);
      }
    } catch (OverlappingFileLockException failure) {
      throw new IOException("This node still has directory=" + directory + " open", failure);
    }
  }

  private void serveStore(
      DiskRegistry.Admission admitted, Request request, CompletableFuture<@Nullable Throwable> end)
      throws IOException {
    long id = admitted.label().diskId();
    Thread.UncaughtExceptionHandler failureHandler =
        (_, failure) -> {
          if ((!isNodeDirectory() || stopRequest.isDone()) && isDiskFailure(failure)) {
            endRun(end, failure);
          } else {
            Futures.reportUncaught(failure);
          }
        };
    layout.prepareIndex(directory, id, /* isStale= */ false);
    MeterRegistry metrics = DiskService.tagMetrics(shared.metrics(), directory.toString());
    try (DiskService opened = openService(id, failureHandler, metrics)) {
      opened.start();
      service = opened;
      registry.notifyOpened();
      LOG.info("Opened the disk of directory={}", directory);
      request.result().complete(null);
      var _ = end.join();
      service = null;
    } finally {
      DiskService.removeGauges(metrics);
    }
  }

  private DiskService openService(
      long id, Thread.UncaughtExceptionHandler failureHandler, MeterRegistry metrics)
      throws IOException {
    BlobStore store =
        new BlobStore(
            layout.getIndex(directory, id),
            layout
                .settings()
                .segmentFilesFactory()
                .openDirectory(layout.getStore(directory, id).resolve("segments")),
            shared.settings().segmentBytes(),
            shared.settings().maxDiskBytes(),
            metrics);
    store.setFailureHandler(failureHandler);
    if (isNodeDirectory()) {
      store.getSpace().setMetadataCompactionBytes(shared.metadataCompactionBytes());
    }
    try {
      return new DiskService(
          shared,
          registry.getOwnership(id),
          store,
          new BackgroundScheduler(directory.toString(), failureHandler, metrics),
          metrics);
    } catch (RuntimeException failure) {
      store.close();
      throw failure;
    }
  }

  /** Takes the store out of service at once, because closing it may block. */
  private void endRun(CompletableFuture<@Nullable Throwable> end, Throwable failure) {
    synchronized (this) {
      if (end.isDone()) {
        return;
      }
      fault = new Fault(State.FAILED, describeFailure(failure));
      service = null;
      end.complete(failure);
    }
    LOG.error("Closing the failed disk of directory={}", directory, failure);
  }

  private void countFailure(@Nullable Throwable failure) {
    if (failure != null
        && !ResourceExhaustion.isCauseOf(new IOException(describeFailure(failure)))) {
      long nowNanos = System.nanoTime();
      failureNanos.removeIf(nanos -> nowNanos - nanos > FAILURE_PERIOD_NANOS);
      failureNanos.add(nowNanos);
    }
  }

  private void setFault(Fault next) {
    if (next.state() != fault.state()) {
      LOG.error("Not using directory={}, because {}", directory, next.reason());
    }
    fault = next;
  }

  /** After a log has failed, the work that waits for it fails with an {@link RpcException}. */
  private static boolean isDiskFailure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof IOException || cause instanceof RpcException) {
        return true;
      }
    }
    return false;
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure;
    while (!(cause instanceof IOException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return "an operation failed: " + cause;
  }

  Path getDirectory() {
    return directory;
  }

  boolean isNodeDirectory() {
    return directory.equals(layout.settings().nodeDirectory());
  }

  /** Returns the ID of the admitted disk, or null. */
  @Nullable Long getDiskId() {
    return diskId;
  }

  /** Returns the open store, or null. */
  @Nullable DiskService getService() {
    return service;
  }

  /** Returns the generation that the label durably has, or 0. */
  long getGeneration() {
    LabelProbe current = probe;
    return current == null ? 0 : current.getGeneration();
  }

  /** Returns why the disk should get no new blobs, apart from its space, or null. */
  @Nullable Fault findFault() {
    LabelProbe currentProbe = probe;
    DiskService current = service;
    Fault known = fault;
    if (current == null && known.state() != State.OPENING) {
      return known;
    }
    long delayMillis =
        currentProbe != null
            ? currentProbe.getDelayMillis()
            : isNodeDirectory()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - attemptStartNanos);
    if (delayMillis > MAX_PROBE_DELAY_MILLIS) {
      return new Fault(State.HUNG, "it has not responded for " + delayMillis / 1000 + " s");
    }
    if (current == null) {
      return known;
    }
    return current.getStore().isDiskSlow()
        ? new Fault(State.SLOW, "its writes take over 300 ms")
        : null;
  }
}
