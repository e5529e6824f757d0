package dev.tessera.blob.orphan;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.VolumeSweeper;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobIndex;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Marks and sweeps volumes in which this node takes no part in orphan rounds. It raises no fence,
 * and so deletes only blobs below the generation that earlier rounds have fenced in every group.
 */
public record LocalSweeper(Peers peers, BlobIndex index) implements VolumeSweeper {
  private static final int BATCHES_PER_PAGE = 1024;

  @Override
  public void deleteGarbage(Set<Integer> volumeIds) throws InterruptedException {
    long seed = ThreadLocalRandom.current().nextLong();
    MarkSet marks =
        new MarkSet(volumeIds.stream().mapToLong(id -> index.getVolume(id).blobCount()).sum());
    ReferenceScanner scanner = new ReferenceScanner(peers, /* minGeneration= */ 0);
    scanner.visitAllReferences(blob -> {
      if (volumeIds.contains(blob.volumeId())) {
        marks.addHash(blob.computeHash(seed));
      }
    });
    for (int volumeId : volumeIds) {
      List<BatchSummary> batches =
          index.listBatches(new BatchKey(volumeId, 0, 0), BATCHES_PER_PAGE);
      while (!batches.isEmpty()) {
        index.deleteBlobs(
            batches.stream()
                .filter(batch -> batch.key().generation() < scanner.getFencedGeneration())
                .flatMap(batch -> batch.listLiveBlobs().stream())
                .filter(blob -> !marks.mayContain(blob.computeHash(seed)))
                .toList(),
            _ -> false);
        batches = index.listBatches(batches.getLast().key().getSuccessor(), BATCHES_PER_PAGE);
      }
    }
  }
}
