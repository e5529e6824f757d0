package dev.tessera.gateway.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * One user downloads or uploads on 256 connections through an idle event loop. Storage is the
 * limit: it serves one slice per millisecond, and all calls in the order of their arrival, in
 * virtual time.
 */
class StorageSharingTest {
  private static final int SLICE_BYTES = 896 << 10;
  private static final int CONNECTION_COUNT = 256;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Admission admission =
      new Admission(scheduler, () -> 0, new Admission.GatewayLoad(), new SimpleMeterRegistry());
  private final Caller heavyUser = TestCaller.ofUser(1);
  private final Caller quietUser = TestCaller.ofUser(2);
  private long roundTripMillis = 2;
  private long storageIdleMillis;
  private int sliceCount;
  private boolean isWriting;
  private long longestAdmissionMillis;
  private long longestQuietMillis;

  @Test
  void keepsTheStorageQueueShortAndStorageBusy() {
    startTransfers();
    runQuietUser(5_000);
    runQuietUser(10_000);

    // In the order of their arrival, its reads would take 256 ms.
    assertThat(longestQuietMillis).isLessThanOrEqualTo(10);
    assertThat(sliceCount).isGreaterThan(9_000);
  }

  @Test
  void recoversWhenTheClusterBecomesSlowerForAnotherReason() {
    startTransfers();
    runQuietUser(5_000);
    roundTripMillis = 30;
    runQuietUser(10_000);
    runQuietUser(10_000);

    // The smallest window would give 330.
    assertThat(sliceCount).isGreaterThan(9_000);
  }

  @Test
  void keepsTheWritesOfOthersAheadOfLargeUploads() {
    isWriting = true;
    startTransfers();
    runQuietUser(5_000);
    runQuietUser(10_000);

    assertThat(longestQuietMillis).isLessThanOrEqualTo(10);
    assertThat(sliceCount).isGreaterThan(9_000);
  }

  @Test
  void delaysNoBlobWriteForLongEnoughToMissItsDeadline() {
    isWriting = true;
    roundTripMillis = 50;
    startTransfers();
    runQuietUser(10_000);

    assertThat(longestAdmissionMillis).isBetween(1L, 1_200L);
  }

  @Test
  void keepsTheQueueOfScansShortAlthoughTheOthersReadsDoNotWaitInIt() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      startListing();
    }
    long longestQueueMillis = 0;

    for (int elapsedMillis = 0; elapsedMillis < 15_000; elapsedMillis += 10) {
      requireNonNull(admission.admitRead(quietUser, 1)).release(null);
      admission.recordReadLatency(quietUser, 1_000_000);
      scheduler.advanceClock(10);
      if (elapsedMillis >= 5_000) {
        longestQueueMillis =
            Math.max(longestQueueMillis, storageIdleMillis - scheduler.getMillis());
      }
    }

    // Without a window, it would be 768 ms.
    assertThat(longestQueueMillis).isLessThanOrEqualTo(40);
    assertThat(sliceCount).isGreaterThan(4_500);
  }

  @Test
  void doesNotLimitAUserThatIsAlone() {
    startTransfers();
    scheduler.advanceClock(5_000);

    assertThat(storageIdleMillis - scheduler.getMillis()).isGreaterThan(CONNECTION_COUNT - 10);
  }

  /** Each scan takes storage 3 ms. */
  private void startListing() {
    Admission.Deferred listing =
        new Admission.Deferred() {
          @Override
          public void start() {
            Permit permit = requireNonNull(admission.admitRead(heavyUser, Admission.LISTING_COST));
            callStorage(3)
                .thenRun(() -> {
                  permit.release(null);
                  sliceCount++;
                  startListing();
                });
          }

          @Override
          public void shed() {
            startListing();
          }
        };
    if (admission.mustWait(heavyUser)) {
      admission.deferRequest(heavyUser, listing);
    } else {
      listing.start();
    }
  }

  private void startTransfers() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      transferSlice();
    }
  }

  private void transferSlice() {
    long startMillis = scheduler.getMillis();
    Supplier<CompletableFuture<Boolean>> transfer =
        () -> {
          longestAdmissionMillis =
              Math.max(longestAdmissionMillis, scheduler.getMillis() - startMillis);
          return callStorage(1);
        };
    (isWriting
            ? admission.admitBlobWrite(heavyUser, SLICE_BYTES, transfer)
            : admission.admitBlobRead(heavyUser, SLICE_BYTES, transfer))
        .thenRun(() -> {
          sliceCount++;
          transferSlice();
        });
  }

  private CompletableFuture<Boolean> callStorage(long serviceMillis) {
    storageIdleMillis = Math.max(storageIdleMillis, scheduler.getMillis()) + serviceMillis;
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduler.schedule(
        storageIdleMillis - scheduler.getMillis() + roundTripMillis, () -> result.complete(true));
    return result;
  }

  private void runQuietUser(int durationMillis) {
    sliceCount = 0;
    longestQuietMillis = 0;
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      long startMillis = scheduler.getMillis();
      Permit permit =
          requireNonNull(
              isWriting
                  ? admission.admitWrite(quietUser, ObjectKey.of(1, "quiet/photo"), 1)
                  : admission.admitRead(quietUser, 1));
      permit.beginWait();
      callStorage(0)
          .thenRun(() -> {
            permit.release(null);
            long latencyMillis = scheduler.getMillis() - startMillis;
            if (!isWriting) {
              admission.recordReadLatency(quietUser, 1_000_000 * latencyMillis);
            }
            longestQuietMillis = Math.max(longestQuietMillis, latencyMillis);
          });
      scheduler.advanceClock(10);
    }
  }
}
