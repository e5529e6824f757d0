package dev.tessera.cli.admin;

import dev.tessera.command.CommandException;
import dev.tessera.gateway.encryption.MasterKey;
import dev.tessera.gateway.encryption.MasterKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EncryptionRpc;
import dev.tessera.protocol.metadata.EncryptionRpc.Cursor;
import dev.tessera.protocol.metadata.EncryptionRpc.KeyPage;
import dev.tessera.protocol.metadata.EncryptionRpc.StoredKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.WrappedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Wraps the data keys of all uploads, and then of all versions, with the active master key. */
final class KeyRewrapper {
  /** A page is read again if one of its rows has changed or moved since it was listed. */
  private static final int MAX_ATTEMPTS_PER_PAGE = 100;

  /**
   * How far a pass has come. Every row before it has {@code activeKeyId}, or is counted as skipped.
   *
   * @param skippedKeyIds of the master keys that could not unwrap a row
   */
  record Progress(
      long clusterId,
      int activeKeyId,
      boolean hasFinishedUploads,
      Cursor cursor,
      long rowCount,
      long rewrappedCount,
      long skippedCount,
      List<Integer> skippedKeyIds) {
    static Progress createInitial(long clusterId, int activeKeyId) {
      return new Progress(
          clusterId, activeKeyId, false, Cursor.ofKey(ObjectKey.MIN), 0, 0, 0, List.of());
    }

    boolean isComplete() {
      return hasFinishedUploads && cursor.key().equals(ObjectKey.MAX);
    }
  }

  private final BucketScanner scanner;
  private final MasterKeys keys;
  private final MasterKey activeKey;

  KeyRewrapper(BucketScanner scanner, MasterKeys keys, MasterKey activeKey) {
    this.scanner = scanner;
    this.keys = keys;
    this.activeKey = activeKey;
  }

  /** Returns the progress after the page that follows {@code progress}. */
  Progress rewrapPage(Progress progress) throws InterruptedException {
    KeyRange remaining = new KeyRange(progress.cursor.key(), ObjectKey.MAX);
    long rewrappedCount = progress.rewrappedCount;
    for (int attempt = 0; attempt < MAX_ATTEMPTS_PER_PAGE; attempt++) {
      KeyPage page =
          scanner.callLeader(
              remaining,
              EncryptionRpc.LIST_OUTDATED_KEYS,
              (groupId, range) ->
                  new EncryptionRpc.ListRequest(
                      groupId,
                      progress.cursor,
                      range.end(),
                      !progress.hasFinishedUploads,
                      activeKey.getId()));
      List<Mutation.RewrapKey> mutations = new ArrayList<>();
      Set<Integer> skippedKeyIds = new TreeSet<>(progress.skippedKeyIds);
      for (StoredKey stored : page.keys()) {
        WrappedKey newKey = rewrapKey(stored.wrappedKey());
        if (newKey == null) {
          skippedKeyIds.add(stored.wrappedKey().masterKeyId());
        } else {
          mutations.add(new Mutation.RewrapKey(stored, newKey));
        }
      }
      int appliedCount = mutations.isEmpty() ? 0 : writeKeys(remaining, mutations);
      rewrappedCount += appliedCount;
      if (appliedCount == mutations.size()) {
        boolean endsUploads =
            !progress.hasFinishedUploads && page.next().key().equals(ObjectKey.MAX);
        return new Progress(
            progress.clusterId,
            progress.activeKeyId,
            progress.hasFinishedUploads || endsUploads,
            endsUploads ? Cursor.ofKey(ObjectKey.MIN) : page.next(),
            progress.rowCount + page.rowCount(),
            rewrappedCount,
            progress.skippedCount + page.keys().size() - mutations.size(),
            List.copyOf(skippedKeyIds));
      }
    }
    throw new CommandException(
        "The keys from position=%s are still outdated after %d attempts. Repeat the command."
            .formatted(remaining.start(), MAX_ATTEMPTS_PER_PAGE));
  }

  private int writeKeys(KeyRange remaining, List<Mutation.RewrapKey> mutations)
      throws InterruptedException {
    return scanner
        .callLeader(
            remaining,
            EncryptionRpc.REWRAP_KEYS,
            (groupId, _) -> new EncryptionRpc.RewrapRequest(groupId, mutations))
        .appliedCount();
  }

  /** Returns null if the file lacks the master key, or if {@code wrapped} is damaged. */
  private @Nullable WrappedKey rewrapKey(WrappedKey wrapped) {
    MasterKey oldKey = keys.findKey(wrapped.masterKeyId());
    try {
      return oldKey == null ? null : activeKey.wrapKey(oldKey.unwrapKey(wrapped));
    } catch (IllegalStateException damaged) {
      return null;
    }
  }
}
