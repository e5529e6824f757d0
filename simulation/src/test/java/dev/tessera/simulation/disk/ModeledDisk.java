package dev.tessera.simulation.disk;

import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.protocol.cluster.Volume;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The content of one physical disk. */
final class ModeledDisk {
  /** The blobs of one volume, and the state of their repair. */
  static final class Store {
    final Set<Integer> blobIds = new TreeSet<>();

    /** Referenced blobs that a check has found absent. */
    final Set<Integer> missingIds = new TreeSet<>();

    int fenceVersion;
    boolean isRemoved;

    // The rest is in memory.
    Volume volume;
    int checkedVersion;
    final Set<Integer> unsyncedPeerIds = new TreeSet<>();

    void fenceVolume(int version, boolean removed) {
      if (version > fenceVersion || (version == fenceVersion && removed)) {
        fenceVersion = version;
        isRemoved = removed;
      }
    }
  }

  final Map<Integer, Store> stores = new TreeMap<>();
  DiskLabel label;
  boolean isFull;

  Store getStore(int volumeId) {
    return stores.computeIfAbsent(volumeId, _ -> new Store());
  }

  boolean hasBlob(int volumeId, int blobId) {
    return stores.containsKey(volumeId) && stores.get(volumeId).blobIds.contains(blobId);
  }

  /** Returns what a snapshot of the disk has. */
  ModeledDisk createCopy() {
    ModeledDisk copy = new ModeledDisk();
    copy.label = label;
    stores.forEach((volumeId, store) -> {
      Store copied = copy.getStore(volumeId);
      copied.blobIds.addAll(store.blobIds);
      copied.missingIds.addAll(store.missingIds);
      copied.fenceVolume(store.fenceVersion, store.isRemoved);
    });
    return copy;
  }
}
