package dev.tessera.raft.identity;

import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.List;

/**
 * Keeps the generations that storage nodes report in the memory of a witness or a gateway.
 *
 * <p>Writes continue while the coordinators are down, and the coordinators' disks can roll back. A
 * diskless observer then still recognizes an old disk. It forgets everything when it restarts, so
 * it can reject a disk, but its acceptance verifies nothing.
 */
public final class DisklessObserver {
  private static final long TRIM_PERIOD_MILLIS = 600_000;

  private DisklessObserver() {}

  /** Responds to the generation reports that {@code server} receives. */
  public static void start(RpcServer server, Scheduler scheduler) {
    PeerLedger ledger = new PeerLedger(List.of(), scheduler::getMillis);
    GenerationExchange.registerHandler(server, ledger, () -> null);
    scheduler.scheduleRepeating(TRIM_PERIOD_MILLIS, ledger::trimEntries);
  }
}
