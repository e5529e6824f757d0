package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Interleaves the steps of copies, audits, sweeps and passes on three real {@link ErasureTracker}s,
 * while stores miss deletions and restart. The blobs and the steps are a model.
 */
public final class BlobErasureSimulation {
  public enum Violation {
    /** A store has the bytes of a blob that was removed before its erased time. */
    EARLY_TIME,
    /** A store's time has not risen after the copies have ended. */
    STOPPED_TIME
  }

  private static final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViolationException(Violation violation, String details) {
      super(violation + ": " + details);
    }
  }

  private static final int STEP_COUNT = 600;
  private static final List<Integer> VOLUME_IDS = List.of(1, 2);

  private static final class Blob {
    final int volumeId;
    long removalMillis = Long.MAX_VALUE;

    Blob(int volumeId) {
      this.volumeId = volumeId;
    }
  }

  private final class Store {
    final BlobIndex index;
    final Set<Blob> liveBlobs = new HashSet<>();
    final Set<Blob> deadBlobs = new HashSet<>();
    final Set<Blob> unsweptBlobs = new HashSet<>();

    /** The remaining steps of the audit, the sweep, the pass, and two copies. */
    final List<Deque<Runnable>> tasks =
        Stream.<Deque<Runnable>>generate(ArrayDeque::new).limit(5).toList();

    ErasureTracker tracker;

    Store(BlobIndex index) {
      this.index = index;
      tracker = new ErasureTracker(index, nowMillis);
      tracker.saveInitialProgress();
      // The tracker ignores a volume without blobs.
      for (int volumeId : VOLUME_IDS) {
        BlobLocation location = new BlobLocation(BlobLocation.NO_SEGMENT, 0, 1);
        BlobIndex.NewRecord record =
            new BlobIndex.NewRecord(new BlobRef(volumeId, 0, 0, 1), location, null);
        index.addCommit(new BlobIndex.Commit(1, 0, 0, false, List.of(record)));
      }
      index.indexQueuedCommits();
    }

    void restartProcess() {
      tasks.forEach(Deque::clear);
      tracker = new ErasureTracker(index, nowMillis);
    }

    void deleteGarbage(List<Blob> blobs) {
      for (Blob blob : blobs) {
        if (blob.removalMillis <= nowMillis && liveBlobs.remove(blob)) {
          deadBlobs.add(blob);
        }
      }
    }

    void startAudit(Deque<Runnable> steps) {
      long startMillis = nowMillis;
      VOLUME_IDS.forEach(id -> steps.add(() -> deleteGarbage(selectVolume(liveBlobs, id))));
      steps.add(() -> tracker.updateProgress(current -> current.withAudit(startMillis, null)));
    }

    /** Every removed blob has a stale back reference, which only a sweep of copies checks. */
    void startSweep(Deque<Runnable> steps) {
      tracker.startSweep();
      for (int volumeId : VOLUME_IDS) {
        steps.add(() -> {
          List<Blob> blobs = selectVolume(unsweptBlobs, volumeId);
          blobs.forEach(unsweptBlobs::remove);
          if (tracker.hasCopies(volumeId)) {
            deleteGarbage(blobs);
          }
        });
      }
      steps.add(() -> tracker.finishSweep(VOLUME_IDS));
    }

    void startPass(Deque<Runnable> steps) {
      long startMillis = nowMillis;
      long targetMillis = Math.max(tracker.startPass(), tracker.getProgress().erasedBeforeMillis());
      steps.add(deadBlobs::clear);
      steps.add(() -> tracker.finishPass(startMillis, targetMillis));
    }

    void startCopy(Deque<Runnable> steps) {
      Store source = drawElement(stores);
      int volumeId = drawElement(VOLUME_IDS);
      long sourceMillis = source.tracker.computeCleanMillis(volumeId);
      List<Blob> blobs = selectVolume(source.liveBlobs, volumeId);
      steps.add(() -> {
        ErasureTracker.Copy copy = tracker.startCopy(volumeId, sourceMillis);
        steps.add(() -> blobs.stream().filter(liveBlobs::add).forEach(unsweptBlobs::add));
        steps.add(copy::close);
      });
    }

    void runStep(int taskIndex) {
      Deque<Runnable> steps = tasks.get(taskIndex);
      if (!steps.isEmpty()) {
        steps.remove().run();
        return;
      }
      switch (taskIndex) {
        case 0 -> startAudit(steps);
        case 1 -> startSweep(steps);
        case 2 -> startPass(steps);
        default -> startCopy(steps);
      }
    }

    void runTask(Consumer<Deque<Runnable>> starter) {
      Deque<Runnable> steps = new ArrayDeque<>();
      starter.accept(steps);
      steps.forEach(Runnable::run);
    }

    void checkTime() {
      long erasedMillis = tracker.getProgress().erasedBeforeMillis();
      if (Stream.concat(liveBlobs.stream(), deadBlobs.stream())
          .anyMatch(blob -> blob.removalMillis < erasedMillis)) {
        throw new ViolationException(Violation.EARLY_TIME, "erasedMillis=" + erasedMillis);
      }
    }
  }

  private final Random random;
  private final List<Store> stores = new ArrayList<>();
  private final List<Blob> referencedBlobs = new ArrayList<>();
  private long nowMillis = 1;

  private BlobErasureSimulation(long seed, List<BlobIndex> indexes) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    indexes.forEach(index -> stores.add(new Store(index)));
  }

  /** Runs {@code seed} in the empty {@code directory}, and returns its violation or null. */
  public static String findViolation(long seed, Path directory) {
    try (BlobIndex first = new BlobIndex(directory.resolve("first"));
        BlobIndex second = new BlobIndex(directory.resolve("second"));
        BlobIndex third = new BlobIndex(directory.resolve("third"))) {
      new BlobErasureSimulation(seed, List.of(first, second, third)).runSteps();
      return null;
    } catch (ViolationException violation) {
      return violation.getMessage();
    }
  }

  private void runSteps() {
    for (int step = 0; step < STEP_COUNT; step++) {
      nowMillis++;
      Store store = drawElement(stores);
      switch (random.nextInt(24)) {
        case 0, 1 -> writeBlob(store);
        case 2, 3 -> removeBlob();
        case 4 -> store.restartProcess();
        default -> {
          // A burst lets one task overtake the others.
          int taskIndex = random.nextInt(store.tasks.size());
          for (int count = 1 + random.nextInt(4); count > 0; count--) {
            store.runStep(taskIndex);
            store.checkTime();
          }
        }
      }
      stores.forEach(Store::checkTime);
    }
    nowMillis++;
    stores.forEach(this::checkProgress);
  }

  private void writeBlob(Store store) {
    Blob blob = new Blob(drawElement(VOLUME_IDS));
    referencedBlobs.add(blob);
    store.liveBlobs.add(blob);
  }

  /** Each store misses the deletion half of the time. */
  private void removeBlob() {
    if (!referencedBlobs.isEmpty()) {
      Blob blob = referencedBlobs.remove(random.nextInt(referencedBlobs.size()));
      blob.removalMillis = nowMillis;
      stores.stream()
          .filter(_ -> random.nextBoolean())
          .forEach(store -> store.deleteGarbage(List.of(blob)));
    }
  }

  private void checkProgress(Store store) {
    for (Deque<Runnable> steps : store.tasks) {
      while (!steps.isEmpty()) {
        steps.remove().run();
      }
    }
    store.runTask(store::startAudit);
    store.runTask(store::startSweep);
    store.runTask(store::startPass);
    store.checkTime();
    long erasedMillis = store.tracker.getProgress().erasedBeforeMillis();
    if (erasedMillis != nowMillis) {
      throw new ViolationException(Violation.STOPPED_TIME, "erasedMillis=" + erasedMillis);
    }
  }

  private static List<Blob> selectVolume(Set<Blob> blobs, int volumeId) {
    return blobs.stream().filter(blob -> blob.volumeId == volumeId).toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
