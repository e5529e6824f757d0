package dev.tessera.metadata.state.query;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.protocol.metadata.EncryptionRpc.Cursor;
import dev.tessera.protocol.metadata.EncryptionRpc.KeyPage;
import dev.tessera.protocol.metadata.EncryptionRpc.ListRequest;
import dev.tessera.protocol.metadata.EncryptionRpc.StoredKey;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.protocol.object.WrappedKey;
import java.util.ArrayList;
import java.util.List;

/** Finds the data keys that a master key other than the active one wraps, page by page. */
public final class OutdatedKeys {
  /** The rewrites of one page are one log entry, which delays the group's other writes. */
  private static final int MAX_PAGE_KEY_COUNT = 500;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  private OutdatedKeys() {}

  public static KeyPage listPage(KeyValueView view, ListRequest request) {
    return request.listsUploads() ? listUploads(view, request) : listVersions(view, request);
  }

  private static KeyPage listUploads(KeyValueView view, ListRequest request) {
    List<Upload> uploads =
        QueryEvaluator.listUploads(
            view, request.getRange(), request.start().afterUploadId(), MAX_PAGE_KEY_COUNT);
    List<StoredKey> keys = new ArrayList<>();
    for (Upload upload : uploads) {
      WrappedKey key = upload.record().key();
      if (key != null && isOutdated(key, request)) {
        keys.add(new StoredKey(upload.key(), null, upload.record().uploadId(), key));
      }
    }
    return new KeyPage(
        keys,
        uploads.size(),
        uploads.size() < MAX_PAGE_KEY_COUNT
            ? Cursor.ofKey(request.end())
            : new Cursor(uploads.getLast().key(), uploads.getLast().record().uploadId(), 0));
  }

  private static KeyPage listVersions(KeyValueView view, ListRequest request) {
    long sequenceLimit = request.start().sequenceLimit();
    List<StoredKey> keys = new ArrayList<>();
    int rowCount = 0;
    try (VersionCursor cursor =
        new VersionCursor(
            view,
            request.getRange(),
            sequenceLimit == 0 ? VersionCursor.NO_LIMIT : sequenceLimit)) {
      VersionCursor.Version version;
      for (int byteCount = 0; (version = cursor.readNext()) != null; rowCount++) {
        VersionInfo info = version.object().getVersion();
        if (byteCount >= MAX_PAGE_BYTES || keys.size() == MAX_PAGE_KEY_COUNT) {
          // A version keeps its sequence when it moves between the tables, so no page misses it.
          return new KeyPage(
              keys,
              rowCount,
              new Cursor(version.key(), "", info.isLatest() ? 0 : info.id().sequence() + 1));
        }
        byteCount += version.byteCount();
        Encryption encryption = version.object().content().encryption();
        if (encryption != null && isOutdated(encryption.key(), request)) {
          keys.add(new StoredKey(version.key(), info.id(), "", encryption.key()));
        }
      }
    }
    return new KeyPage(keys, rowCount, Cursor.ofKey(request.end()));
  }

  private static boolean isOutdated(WrappedKey key, ListRequest request) {
    return !key.usesCustomerKey() && key.masterKeyId() != request.activeKeyId();
  }
}
