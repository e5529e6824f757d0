package dev.tessera.metadata.leader.write;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an abandoned write from undoing a later one, in one epoch.
 *
 * <p>The <em>first version</em> of a write is the first batch that contained it. A write that began
 * after a client had disconnected has a first version above that client's stamp. So a write passes
 * only if no write of its key with a higher first version has passed. Otherwise its gateway stamps
 * it again, provided that its client is still connected. No clock is involved in this argument.
 */
final class WriteFence {
  /**
   * Covers a probe of a distant client. A holder that has disconnected delays the writes of its key
   * for this time.
   */
  private static final long RESERVATION_MILLIS = 500;

  /** The waiting writes of one sender that have the same first version. */
  private record Holder(long clientId, long firstVersion) {}

  /**
   * Keeps the next stamp of a write that was rejected twice from becoming stale, so that it neither
   * starves nor runs out of probes on a key that others overwrite continuously.
   *
   * @param maxFirstVersion writes with a higher first version wait
   * @param writeCount a lower bound of the holder's writes that have not passed
   */
  private record Reservation(long maxFirstVersion, long endMillis, int writeCount) {
    /** Keeps the lower version for several writes, because any of them may have that stamp. */
    Reservation renew(Reservation renewal) {
      int count = Math.max(writeCount, renewal.writeCount);
      return count == 1
          ? renewal
          : new Reservation(
              Math.min(maxFirstVersion, renewal.maxFirstVersion), renewal.endMillis, count);
    }

    @Nullable Reservation removeWrite() {
      return writeCount == 1 ? null : new Reservation(maxFirstVersion, endMillis, writeCount - 1);
    }
  }

  /** The writes of one request that share a reservation. */
  private record ReservationKey(int hash, long firstVersion) {}

  /** A write that has passed, and the position of its result. */
  private record PassedWrite(
      int requestIndex, int mutationIndex, int[] raisedHashes, long firstVersion) {}

  /**
   * The writes that have passed in a batch without a result. They fence others at once, but enter
   * the table only if the batch had room for them, so that none makes its own repetition stale.
   */
  private record PendingBatch(List<PassedWrite> writes, Map<Integer, Long> firstVersionsByHash) {
    void addWrite(PassedWrite write) {
      writes.add(write);
      for (int hash : write.raisedHashes()) {
        firstVersionsByHash.merge(hash, write.firstVersion(), Math::max);
      }
    }
  }

  private final FirstVersionTable firstVersions;
  private final Map<Long, PendingBatch> pendingBatchesByVersion = new HashMap<>();
  private final Map<Integer, Map<Holder, Reservation>> reservationsByHash = new HashMap<>();

  /** The writes before {@code openVersion} are unknown, so an older stamp is always stale. */
  WriteFence(long openVersion) {
    firstVersions = new FirstVersionTable(openVersion);
  }

  /**
   * Returns the indexes, counted across {@code requests}, of the mutations that must not apply. The
   * caller passes the batch's results to {@link #finishBatch}.
   */
  int[] findStaleMutations(List<WriteRequest> requests, long version, long nowMillis) {
    for (Map<Holder, Reservation> reservations : reservationsByHash.values()) {
      reservations.values().removeIf(reservation -> reservation.endMillis() <= nowMillis);
    }
    reservationsByHash.values().removeIf(Map::isEmpty);
    IntStream.Builder staleIndexes = IntStream.builder();
    int batchIndex = 0;
    PendingBatch batch = new PendingBatch(new ArrayList<>(), new HashMap<>());
    pendingBatchesByVersion.put(version, batch);
    for (int requestIndex = 0; requestIndex < requests.size(); requestIndex++) {
      WriteRequest request = requests.get(requestIndex);
      Map<ReservationKey, Integer> rejectionCounts = new HashMap<>();
      for (int index = 0; index < request.mutations().size(); index++, batchIndex++) {
        WriteRequest.Origin origin = request.findOrigin(index);
        if (origin == null || origin.stamp() == WriteRequest.Origin.UNORDERED_STAMP) {
          continue;
        }
        Mutation mutation = request.mutations().get(index);
        long firstVersion = origin.firstVersion() == 0 ? version : origin.firstVersion();
        Holder holder = new Holder(request.id().clientId(), firstVersion);
        if (tryPass(mutation, origin.stamp(), holder, version, nowMillis, rejectionCounts)) {
          batch.addWrite(
              new PassedWrite(requestIndex, index, listRaisedHashes(mutation), firstVersion));
        } else {
          staleIndexes.add(batchIndex);
        }
      }
    }
    return staleIndexes.build().toArray();
  }

  /** {@code results} has one element for each request of the batch {@code version}. */
  void finishBatch(long version, List<WriteResult> results) {
    for (PassedWrite write : requireNonNull(pendingBatchesByVersion.remove(version)).writes()) {
      if (!(results.get(write.requestIndex()) instanceof WriteResult.Applied applied
          && applied.results().get(write.mutationIndex()).status() == MutationStatus.BATCH_FULL)) {
        for (int hash : write.raisedHashes()) {
          firstVersions.raiseVersion(hash, write.firstVersion());
        }
      }
    }
  }

  private boolean tryPass(
      Mutation mutation,
      long stamp,
      Holder holder,
      long version,
      long nowMillis,
      Map<ReservationKey, Integer> rejectionCounts) {
    int[] checkedHashes = listCheckedHashes(mutation);
    int[] raisedHashes = listRaisedHashes(mutation);
    boolean isStale = false;
    for (int hash : checkedHashes) {
      isStale |= getFirstVersion(hash) > stamp;
    }
    if (isStale || isHeldBack(raisedHashes, holder.firstVersion())) {
      if (holder.firstVersion() != version) {
        for (int hash : checkedHashes) {
          Reservation reservation =
              new Reservation(
                  isStale ? version : Math.max(stamp, holder.firstVersion()),
                  nowMillis + RESERVATION_MILLIS,
                  rejectionCounts.merge(
                      new ReservationKey(hash, holder.firstVersion()), 1, Integer::sum));
          reservationsByHash
              .computeIfAbsent(hash, _ -> new HashMap<>())
              .merge(holder, reservation, Reservation::renew);
        }
      }
      return false;
    }
    for (int hash : checkedHashes) {
      Map<Holder, Reservation> reservations = reservationsByHash.get(hash);
      if (reservations != null) {
        reservations.computeIfPresent(holder, (_, reservation) -> reservation.removeWrite());
      }
    }
    return true;
  }

  private long getFirstVersion(int hash) {
    long firstVersion = firstVersions.getVersion(hash);
    for (PendingBatch batch : pendingBatchesByVersion.values()) {
      firstVersion = Math.max(firstVersion, batch.firstVersionsByHash().getOrDefault(hash, 0L));
    }
    return firstVersion;
  }

  private boolean isHeldBack(int[] raisedHashes, long firstVersion) {
    for (int hash : raisedHashes) {
      for (Reservation reservation : reservationsByHash.getOrDefault(hash, Map.of()).values()) {
        if (firstVersion > reservation.maxFirstVersion()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the hashes of whatever {@code mutation} can replace or discard. */
  private static int[] listCheckedHashes(Mutation mutation) {
    if (mutation instanceof Mutation.PutPart put) {
      return new int[] {hashPart(put.uploadId(), put.part().number())};
    }
    int keyHash = KeyHashes.hashKey(mutation.key());
    return switch (mutation) {
      case Mutation.AbortUpload abort -> new int[] {keyHash, hashAnyPart(abort.uploadId())};
      case Mutation.CompleteUpload complete when complete.object().multipart() != null ->
          new int[] {keyHash, hashAnyPart(complete.object().multipart().uploadId())};
      default -> new int[] {keyHash};
    };
  }

  /** The parts of an upload are written in parallel, and do not replace one another. */
  private static int[] listRaisedHashes(Mutation mutation) {
    return mutation instanceof Mutation.PutPart put
        ? new int[] {hashPart(put.uploadId(), put.part().number()), hashAnyPart(put.uploadId())}
        : new int[] {KeyHashes.hashKey(mutation.key())};
  }

  private static int hashPart(String uploadId, int partNumber) {
    return 31 * uploadId.hashCode() + 0x9e3779b9 * partNumber;
  }

  /** No part has number 0. */
  private static int hashAnyPart(String uploadId) {
    return hashPart(uploadId, 0);
  }
}
