package dev.tessera.gateway.blob;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.WireVersions;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a process finds volumes, and the groups of keys. Its event loops share one index. */
public final class VolumeDirectory {
  /** From this version, a refill carries a blob, and a write tells each node what to cache. */
  private static final int LOCAL_BLOBS_VERSION = WireVersions.VERSION_4;

  private final Supplier<ClusterMap> mapSupplier;
  private final Function<ObjectKey, @Nullable EpochRecord> findOwner;
  private volatile VolumeIndex index = new VolumeIndex(ClusterMap.EMPTY);

  /** Creates a directory that knows the group of no key. */
  public VolumeDirectory(Supplier<ClusterMap> mapSupplier) {
    this(mapSupplier, _ -> null);
  }

  /**
   * Both arguments must be thread-safe.
   *
   * @param findOwner returns the newest known epoch of a key's group, or null
   */
  public VolumeDirectory(
      Supplier<ClusterMap> mapSupplier, Function<ObjectKey, @Nullable EpochRecord> findOwner) {
    this.mapSupplier = mapSupplier;
    this.findOwner = findOwner;
  }

  /** Returns the index of the latest map. */
  VolumeIndex getIndex() {
    VolumeIndex current = index;
    return current.getMap().version() == mapSupplier.get().version() ? current : updateIndex();
  }

  /** Returns the group on whose nodes a small blob of {@code key} belongs, or null. */
  @Nullable EpochRecord findGroup(@Nullable ObjectKey key) {
    return key != null && mapSupplier.get().allowsWireVersion(LOCAL_BLOBS_VERSION)
        ? findOwner.apply(key)
        : null;
  }

  private synchronized VolumeIndex updateIndex() {
    ClusterMap latest = mapSupplier.get();
    if (index.getMap().version() != latest.version()) {
      index = new VolumeIndex(latest);
    }
    return index;
  }
}
