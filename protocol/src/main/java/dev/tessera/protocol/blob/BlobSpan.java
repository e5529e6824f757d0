package dev.tessera.protocol.blob;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The blobs from {@code start}, inclusive, to {@code end}, exclusive, in the order of names. */
public record BlobSpan(BlobRef start, BlobRef end) {
  public static final BlobSpan ALL = ofVolumes(0, Integer.MAX_VALUE);

  public static BlobSpan ofVolume(int volumeId) {
    return ofVolumes(volumeId, volumeId + 1);
  }

  /** Returns the blobs of the volumes from {@code startId} to before {@code endId}. */
  public static BlobSpan ofVolumes(int startId, int endId) {
    return new BlobSpan(new BlobRef(startId, 0, 0, 0), new BlobRef(endId, 0, 0, 0));
  }

  /** Returns the parts of {@code spans} from {@code blob} on, or none if that is null. */
  public static List<BlobSpan> startAllAt(List<BlobSpan> spans, @Nullable BlobRef blob) {
    return blob == null
        ? List.of()
        : spans.stream().map(span -> span.startAt(blob)).filter(span -> !span.isEmpty()).toList();
  }

  /** Returns the blobs of a volume from {@code startGeneration} to before {@code endGeneration}. */
  public static BlobSpan ofGenerations(int volumeId, int startGeneration, int endGeneration) {
    return new BlobSpan(
        new BlobRef(volumeId, startGeneration, 0, 0), new BlobRef(volumeId, endGeneration, 0, 0));
  }

  public boolean isEmpty() {
    return BlobRef.NAME_ORDER.compare(start, end) >= 0;
  }

  public boolean contains(BlobRef blob) {
    return BlobRef.NAME_ORDER.compare(start, blob) <= 0
        && BlobRef.NAME_ORDER.compare(blob, end) < 0;
  }

  /** Returns the part of this span from {@code blob} on, which may be empty. */
  public BlobSpan startAt(BlobRef blob) {
    return BlobRef.NAME_ORDER.compare(blob, start) <= 0 ? this : new BlobSpan(blob, end);
  }
}
