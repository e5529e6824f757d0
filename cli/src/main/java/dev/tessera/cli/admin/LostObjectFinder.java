package dev.tessera.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ListLostBlobs;
import dev.tessera.protocol.blob.BlobRpc.LostBlobPage;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the objects that reference lost blobs. No index maps a blob to its key, so it scans. */
final class LostObjectFinder {
  private static final long RPC_TIMEOUT_MILLIS = 10_000;

  /** An object, or with {@code openUpload} a part of an upload, that cannot be read whole. */
  record LostObject(String bucket, String key, boolean openUpload, @Nullable String versionId) {
    /** Returns one line, in which the key is percent-encoded. */
    String formatLine() {
      return "s3://%s/%s%s%s"
          .formatted(
              bucket,
              URLEncoder.encode(key, UTF_8).replace("+", "%20").replace("%2F", "/"),
              versionId == null ? "" : "?versionId=" + versionId,
              openUpload ? " (open multipart upload)" : "");
    }
  }

  private final ClusterOptions.Connection connection;
  private final Set<BlobRef> lostBlobs = new HashSet<>();

  LostObjectFinder(ClusterOptions.Connection connection) {
    this.connection = connection;
  }

  /**
   * Passes each lost object to {@code consumer}, until {@code isCancelled}. Returns the number of
   * lost blobs for which it has found no reference.
   */
  int findObjects(ClusterStatus status, Consumer<LostObject> consumer, BooleanSupplier isCancelled)
      throws InterruptedException {
    status.nodes().stream()
        .filter(node -> node.health() == NodeHealth.LIVE && node.corruptBlobCount() > 0)
        .forEach(node -> collectLostBlobs(node.info(), isCancelled));
    BucketScanner scanner = new BucketScanner(connection);
    for (Bucket bucket : connection.admin().fetchState().join().listBuckets()) {
      if (lostBlobs.isEmpty() || isCancelled.getAsBoolean()) {
        break;
      }
      scanner.scanBucket(
          bucket,
          /* includeBlobs= */ true,
          page -> {
            matchPage(bucket, page, consumer);
            return !lostBlobs.isEmpty() && !isCancelled.getAsBoolean();
          });
    }
    return lostBlobs.size();
  }

  private void collectLostBlobs(NodeInfo node, BooleanSupplier isCancelled) {
    LostBlobPage page = new LostBlobPage(List.of(), null);
    try {
      do {
        page =
            connection
                .loop()
                .call(
                    node.ref().address(),
                    BlobRpc.LIST_LOST_BLOBS,
                    new ListLostBlobs(page.last()),
                    RPC_TIMEOUT_MILLIS)
                .join();
        lostBlobs.addAll(page.blobs());
      } while (page.last() != null && !isCancelled.getAsBoolean());
    } catch (CompletionException failure) {
      throw new CommandException(
          "Cannot list the lost blobs of " + node.name() + ": " + Failures.describe(failure));
    }
  }

  private void matchPage(Bucket bucket, ScanPage page, Consumer<LostObject> consumer) {
    Set<LostObject> reported = new HashSet<>();
    int start = 0;
    for (BlobOwner owner : page.owners()) {
      boolean lost = false;
      for (BlobRef blob : page.blobs().subList(start, start + owner.blobCount())) {
        lost |= lostBlobs.remove(blob);
      }
      start += owner.blobCount();
      if (lost) {
        LostObject object =
            new LostObject(
                bucket.name(),
                new String(owner.key().getName(), UTF_8),
                owner.part(),
                owner.version() == null ? null : owner.version().id().format());
        if (reported.add(object)) {
          consumer.accept(object);
        }
      }
    }
  }
}
