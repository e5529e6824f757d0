package dev.tessera.loadtest.check;

import dev.tessera.loadtest.data.Etag;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The versions of one key. Callers synchronize on the instance. */
final class VersionHistory {
  /**
   * A write attempt that may have added a version with an unknown ID.
   *
   * @param value the version of a PUT, or {@link Checker#ABSENT}
   * @param previousNumber the version that was acknowledged when the attempt was sent
   */
  record Attempt(int value, int previousNumber, long epochMillis) {
    /** Returns the attempt of the write that is pending in {@code state}. */
    static Attempt createPending(long state) {
      return new Attempt(
          KeyState.hasFlag(state, KeyState.PUT_PENDING)
              ? KeyState.getIssuedVersion(state)
              : Checker.ABSENT,
          KeyState.getAcknowledgedVersion(state),
          System.currentTimeMillis());
    }
  }

  /** Oldest first, without those whose permanent deletion was acknowledged. */
  final List<Version> versions = new ArrayList<>(1);

  private List<Attempt> unresolvedAttempts = List.of();

  /** The highest number of a permanently deleted version, or 0. */
  int highestRemovedNumber;

  long lastRemovalNanos = System.nanoTime();

  /** Returns the index of the newest version whose number is at most {@code number}, or -1. */
  int findFloorIndex(int number) {
    int low = 0;
    int high = versions.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).number <= number) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  /** Returns the index of {@code id} from {@code highestIndex} down to {@code minNumber}, or -1. */
  int findIndex(String id, int highestIndex, int minNumber) {
    for (int index = highestIndex; index >= 0 && versions.get(index).number >= minNumber; index--) {
      if (versions.get(index).id.equals(id)) {
        return index;
      }
    }
    return -1;
  }

  void addUnresolvedAttempt(Attempt attempt) {
    if (unresolvedAttempts.isEmpty()) {
      unresolvedAttempts = new ArrayList<>();
    }
    unresolvedAttempts.add(attempt);
  }

  /** Returns the attempts that wrote {@code value}, with the one pending in {@code state} last. */
  List<Attempt> listAttempts(int value, long state) {
    boolean isPending = KeyState.hasFlag(state, KeyState.PUT_PENDING | KeyState.DELETE_PENDING);
    return Stream.concat(
            unresolvedAttempts.stream(),
            isPending ? Stream.of(Attempt.createPending(state)) : Stream.empty())
        .filter(attempt -> attempt.value == value)
        .toList();
  }

  void removeVersion(Version version) {
    versions.remove(findFloorIndex(version.number));
    version.removal = Version.Removal.ACKNOWLEDGED;
    highestRemovedNumber = Math.max(highestRemovedNumber, version.number);
    lastRemovalNanos = System.nanoTime();
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(highestRemovedNumber);
    output.writeInt(versions.size());
    for (Version version : versions) {
      output.writeInt(version.number);
      output.writeUTF(version.id);
      output.writeUTF(version.etag == null ? "" : version.etag.toString());
      output.writeBoolean(version.isRequired());
    }
    output.writeInt(unresolvedAttempts.size());
    for (Attempt attempt : unresolvedAttempts) {
      output.writeInt(attempt.value);
      output.writeInt(attempt.previousNumber);
      output.writeLong(attempt.epochMillis);
    }
  }

  void readFrom(DataInput input, int key) throws IOException {
    highestRemovedNumber = input.readInt();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      int number = input.readInt();
      String id = input.readUTF();
      String etag = input.readUTF();
      Version version = new Version(key, number, id, etag.isEmpty() ? null : Etag.parse(etag));
      version.removal = input.readBoolean() ? Version.Removal.NONE : Version.Removal.ISSUED;
      versions.add(version);
    }
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      addUnresolvedAttempt(new Attempt(input.readInt(), input.readInt(), input.readLong()));
    }
  }
}
