package dev.tessera.protocol.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The blobs on a storage node, for the metadata service of the same process. Thread-safe. */
public interface LocalBlobs {
  /** For a node without a blob service. */
  LocalBlobs NONE = blobs -> completedFuture(Collections.nCopies(blobs.size(), null));

  /**
   * Returns an element for each of {@code blobs}, which is null unless this node can read that blob
   * within a few milliseconds. Never fails.
   */
  CompletableFuture<List<@Nullable AttachedBlob>> readBlobs(List<BlobRef> blobs);
}
