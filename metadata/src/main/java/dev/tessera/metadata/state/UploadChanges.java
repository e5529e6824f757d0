package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.PendingRows;
import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The uploads and parts of a group, as the earlier mutations of the current batch have left them.
 */
final class UploadChanges {
  private final PendingRows rows;
  private final Consumer<RecordChange> onChange;

  UploadChanges(KeyValueView view, ValueBuffer buffer, Consumer<RecordChange> onChange) {
    this.onChange = onChange;
    rows = new PendingRows(view, buffer);
  }

  boolean hasUpload(ObjectKey key, String uploadId) {
    return rows.readRow(RowKeys.getUploadRow(key, uploadId)) != null;
  }

  void createUpload(ObjectKey key, UploadRecord upload) {
    rows.putRow(
        RowKeys.getUploadRow(key, upload.uploadId()),
        RowCodecs.UPLOAD.encode(new Upload(key, upload, List.of())));
    onChange.accept(new RecordChange.Upload(key, upload.uploadId(), /* exists= */ true));
  }

  MutationStatus rewrapKey(Mutation.RewrapKey mutation) {
    byte[] row = RowKeys.getUploadRow(mutation.key(), mutation.stored().uploadId());
    byte[] value = rows.readRow(row);
    UploadRecord upload = value == null ? null : RowCodecs.UPLOAD.decode(value).record();
    if (upload == null || !mutation.stored().wrappedKey().equals(upload.key())) {
      return MutationStatus.PRECONDITION_FAILED;
    }
    rows.putRow(
        row,
        RowCodecs.UPLOAD.encode(
            new Upload(mutation.key(), upload.withKey(mutation.newKey()), List.of())));
    return MutationStatus.OK;
  }

  void putPart(ObjectKey key, String uploadId, PartRecord part) {
    PartRecord replaced = findPart(key, uploadId, part.number());
    rows.putRow(RowKeys.getPartRow(key, uploadId, part.number()), RowCodecs.PART.encode(part));
    onChange.accept(
        new RecordChange.Part(key, uploadId, replaced, part, /* keepsContent= */ false));
  }

  /** Returns the size of the part, minus that of the one that it would replace. */
  long computeGrowthBytes(Mutation.PutPart put) {
    PartRecord replaced = findPart(put.key(), put.uploadId(), put.part().number());
    return put.part().summary().size() - (replaced == null ? 0 : replaced.summary().size());
  }

  @Nullable PartRecord findPart(ObjectKey key, String uploadId, int partNumber) {
    byte[] value = rows.readRow(RowKeys.getPartRow(key, uploadId, partNumber));
    return value == null ? null : RowCodecs.PART.decode(value);
  }

  /** Removes an upload, whose parts with {@code usedNumbers} have become an object. */
  void removeUpload(ObjectKey key, String uploadId, Set<Integer> usedNumbers) {
    RowKeys.RowRange partRows = RowKeys.getPartRows(key, uploadId);
    rows.visitValues(
        partRows,
        value -> {
          PartRecord part = RowCodecs.PART.decode(value);
          onChange.accept(
              new RecordChange.Part(
                  key, uploadId, part, null, usedNumbers.contains(part.number())));
          return true;
        });
    rows.deleteRows(partRows);
    rows.deleteRow(RowKeys.getUploadRow(key, uploadId));
    onChange.accept(new RecordChange.Upload(key, uploadId, /* exists= */ false));
  }

  void saveTo(WriteSet changes) {
    rows.saveTo(changes);
  }
}
