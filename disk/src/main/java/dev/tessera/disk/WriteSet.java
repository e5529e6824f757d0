package dev.tessera.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Changes that a {@link KeyValueStore} applies atomically, in order. */
public final class WriteSet {
  /** One change. */
  public sealed interface Change {}

  /** Sets the value of a key. */
  public record Put(byte[] key, byte[] value) implements Change {}

  /** Sets the value of a key to a result of {@link KeyValueStore#spillValue}. */
  public record SpilledPut(byte[] key, Supplier<byte[]> value) implements Change {}

  /** Removes a key. */
  public record Delete(byte[] key) implements Change {}

  /** Removes the keys in [start, end). */
  public record DeleteRange(byte[] start, byte[] end) implements Change {}

  private final List<Change> changes = new ArrayList<>();

  public void put(byte[] key, byte[] value) {
    changes.add(new Put(key, value));
  }

  public void putSpilled(byte[] key, Supplier<byte[]> value) {
    changes.add(new SpilledPut(key, value));
  }

  public boolean hasSpilledValues() {
    return changes.stream().anyMatch(SpilledPut.class::isInstance);
  }

  public void delete(byte[] key) {
    changes.add(new Delete(key));
  }

  public void deleteRange(byte[] start, byte[] end) {
    changes.add(new DeleteRange(start, end));
  }

  public List<Change> getChanges() {
    return changes;
  }
}
