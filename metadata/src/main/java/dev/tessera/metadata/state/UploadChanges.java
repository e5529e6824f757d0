package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.PendingRows;
import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The uploads and parts of a group, as the earlier mutations of the current batch have left them.
 */
final class UploadChanges {
  private final PendingRows rows;

  UploadChanges(KeyValueView view, ValueBuffer buffer) {
    rows = new PendingRows(view, buffer);
  }

  boolean hasUpload(ObjectKey key, String uploadId) {
    return rows.readRow(RowKeys.getUploadRow(key, uploadId)) != null;
  }

  void createUpload(ObjectKey key, UploadRecord upload) {
    rows.putRow(
        RowKeys.getUploadRow(key, upload.uploadId()),
        RowCodecs.UPLOAD.encode(new Upload(key, upload, List.of())));
  }

  /** Stores a part, and returns the blobs of the part that it replaces. */
  List<BlobRef> putPart(ObjectKey key, String uploadId, PartRecord part) {
    byte[] row = RowKeys.getPartRow(key, uploadId, part.number());
    byte[] replaced = rows.readRow(row);
    rows.putRow(row, RowCodecs.PART.encode(part));
    return replaced == null ? List.of() : RowCodecs.PART.decode(replaced).blobs();
  }

  @Nullable PartRecord findPart(ObjectKey key, String uploadId, int partNumber) {
    byte[] value = rows.readRow(RowKeys.getPartRow(key, uploadId, partNumber));
    return value == null ? null : RowCodecs.PART.decode(value);
  }

  /** Removes an upload, and passes its parts to {@code onPart} one at a time, by part number. */
  void removeUpload(ObjectKey key, String uploadId, Consumer<PartRecord> onPart) {
    RowKeys.RowRange partRows = RowKeys.getPartRows(key, uploadId);
    rows.visitValues(
        partRows,
        value -> {
          onPart.accept(RowCodecs.PART.decode(value));
          return true;
        });
    rows.deleteRows(partRows);
    rows.deleteRow(RowKeys.getUploadRow(key, uploadId));
  }

  void saveTo(WriteSet changes) {
    rows.saveTo(changes);
  }
}
