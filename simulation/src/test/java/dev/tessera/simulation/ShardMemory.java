package dev.tessera.simulation;

import dev.tessera.witness.WitnessService;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** Reflective access to one checksummed array of a witness shard, for a fault to overwrite. */
final class ShardMemory {
  enum Region {
    KEY_SLOTS,
    BUCKET_SLOTS,
    FLOOR,
    HIGH_WATERMARK
  }

  private final Object array;

  private ShardMemory(Object shard, Region region) {
    Object table = readField(shard, "table");
    array =
        switch (region) {
          case KEY_SLOTS -> readField(table, "keySlots");
          case BUCKET_SLOTS -> readField(table, "bucketSlots");
          case FLOOR -> readField(table, "floor");
          case HIGH_WATERMARK -> readField(shard, "highWatermark");
        };
  }

  static Optional<ShardMemory> findMemory(WitnessService witness, int groupId, Region region) {
    return Optional.ofNullable(((Map<?, ?>) readField(witness, "shards")).get(groupId))
        .map(shard -> new ShardMemory(shard, region));
  }

  /** Applies {@code fault} to every version, and leaves the checksums unchanged. */
  void overwriteVersions(LongUnaryOperator fault) {
    long[] versions = (long[]) readField(array, "versions");
    Arrays.setAll(versions, index -> fault.applyAsLong(versions[index]));
  }

  void fillWithValidChecksums(long version) {
    overwriteVersions(_ -> version);
    int[] checksums = (int[]) readField(array, "checksums");
    try {
      Method method = array.getClass().getDeclaredMethod("computeChecksum", int.class);
      method.setAccessible(true);
      for (int block = 0; block < checksums.length; block++) {
        checksums[block] = (int) method.invoke(array, block);
      }
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot call computeChecksum of " + array.getClass(), exception);
    }
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(owner.getClass() + " has no field name=" + name, exception);
    }
  }
}
