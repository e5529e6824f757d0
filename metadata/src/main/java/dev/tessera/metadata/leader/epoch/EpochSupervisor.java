package dev.tessera.metadata.leader.epoch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.GrantRequest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an epoch open with a working witness, and runs the requested epoch changes one at a time.
 */
public final class EpochSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochSupervisor.class);
  private static final long RETRY_DELAY_MILLIS = 20;

  /** Receives the start and end of each period in which writes may be ordered. */
  public interface Listener {
    void onEpochOpened(EpochRecord record);

    void onEpochEnding();
  }

  private record Request(
      String reason,
      Supplier<CompletableFuture<RangeChange>> whileSealed,
      CompletableFuture<Empty> done) {}

  private final LeaderTerm term;
  private final Listener listener;
  private final WitnessSelector witnesses;
  private final Counter epochChanges;
  private final Queue<Request> requests = new ArrayDeque<>();

  /** Stays set until an epoch has opened that invalidates what a corrupt witness validated. */
  private boolean witnessCorrupt;

  public EpochSupervisor(LeaderTerm term, Listener listener) {
    this.term = term;
    this.listener = listener;
    this.witnesses = new WitnessSelector(term);
    this.epochChanges = term.getNode().metrics().counter("tessera.epoch.changes");
  }

  boolean isChanging() {
    return !requests.isEmpty();
  }

  public CompletableFuture<Empty> changeEpoch(String reason) {
    return changeEpoch(reason, this::keepRanges);
  }

  /**
   * Completes when a new epoch is open. {@code whileSealed} runs at most once, and its change may
   * be lost to a failure, so the caller reads the outcome from the group's state.
   */
  public CompletableFuture<Empty> changeEpoch(
      String reason, Supplier<CompletableFuture<RangeChange>> whileSealed) {
    Request request = new Request(reason, whileSealed, new CompletableFuture<>());
    requests.add(request);
    if (requests.size() == 1) {
      startAttempt(whileSealed);
    }
    return request.done();
  }

  public void replaceWitness(String reason) {
    witnesses.excludeWitness(getWitness());
    changeEpoch(reason);
  }

  public CompletableFuture<Empty> replaceCorruptWitness() {
    witnessCorrupt = true;
    witnesses.excludeWitness(getWitness());
    return changeEpoch("an audit found a stale validation");
  }

  /** Invalidates the entries that gateways may have cached from an outvoted replica. */
  public CompletableFuture<Empty> invalidateOutvotedEntries() {
    return mayCacheOutvotedRows() && !isChanging() && !term.isRestarting()
        ? changeEpoch("a replica was outvoted")
        : completedFuture(Empty.INSTANCE);
  }

  private boolean mayCacheOutvotedRows() {
    return term.getState().record().ranges().stream()
        .anyMatch(owned -> owned.arrivalVersion() <= term.getOutvotedVersion());
  }

  /** Keeps the standby witnesses current, and changes to a better witness once it is ready. */
  public CompletableFuture<?> improveWitness() {
    int epoch = term.getState().record().epoch();
    return witnesses
        .prepareStandbys()
        .thenCompose(_ ->
            witnesses.hasBetterWitness(getWitness())
                    && !isChanging()
                    && term.getState().record().epoch() == epoch
                ? changeEpoch("a better witness is available")
                : completedFuture(Empty.INSTANCE));
  }

  private CompletableFuture<RangeChange> keepRanges() {
    return completedFuture(
        witnessCorrupt || mayCacheOutvotedRows()
            ? new RangeChange.Invalidate()
            : new RangeChange.Keep());
  }

  private NodeRef getWitness() {
    return term.getState().record().witness().node();
  }

  private void startAttempt(Supplier<CompletableFuture<RangeChange>> whileSealed) {
    listener.onEpochEnding();
    long startMillis = term.getMillis();
    Futures.onComplete(
        new EpochChange(term, whileSealed)
            .openNextEpoch(witnesses.selectWitness(getWitness()))
            .thenCompose(this::grantShard),
        record -> finishChange(record, startMillis),
        failure -> {
          term.logFailure("The epoch change", failure);
          term.schedule(RETRY_DELAY_MILLIS, () -> startAttempt(this::keepRanges));
        });
  }

  private CompletableFuture<EpochRecord> grantShard(EpochRecord record) {
    NodeRef witness = record.witness().node();
    return term.call(
            witness.address(),
            WitnessRpc.GRANT,
            new GrantRequest(term.getGroupId(), record, witnessCorrupt))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            witnesses.excludeWitness(witness);
          }
        })
        .thenApply(_ -> record);
  }

  private void finishChange(EpochRecord record, long startMillis) {
    if (!term.isActive()) {
      return;
    }
    long openVersion = Versions.getOpenVersion(record.epoch());
    witnessCorrupt &=
        record.ranges().stream().anyMatch(owned -> owned.arrivalVersion() < openVersion);
    Request finished = requests.remove();
    epochChanges.increment();
    LOGGER.info(
        "Opened groupId={} epoch={} witness={} in {} ms, because {}",
        term.getGroupId(),
        record.epoch(),
        record.witness().node().address(),
        term.getMillis() - startMillis,
        finished.reason());
    if (requests.isEmpty()) {
      listener.onEpochOpened(record);
    } else {
      startAttempt(requests.element().whileSealed());
    }
    finished.done().complete(Empty.INSTANCE);
  }
}
