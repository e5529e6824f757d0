package dev.tessera.gateway.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.CommonPrefixes;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one page of objects. If it spans ranges, its validated segments tile the interval. */
final class ObjectListingRead implements ReadListener {
  private final MetadataClient client;
  private final ListingListener listener;
  private Query.ListObjects query;
  private List<ObjectPage.Entry> earlierEntries = List.of();
  private long earlierBytes;

  ObjectListingRead(
      MetadataClient client,
      ObjectKey prefix,
      ObjectKey start,
      byte[] delimiter,
      int maxEntries,
      ListingListener listener) {
    this.client = client;
    this.listener = listener;
    KeyRange range = Listings.getRemainingRange(prefix, start);
    // S3 omits a common prefix that sorts before the start, even if it has keys after the start.
    ObjectKey commonPrefix =
        range.isEmpty() ? null : CommonPrefixes.findCommonPrefix(range.start(), prefix, delimiter);
    if (commonPrefix != null && commonPrefix.isBefore(range.start())) {
      range = new KeyRange(commonPrefix.getPrefixEnd(), range.end());
    }
    query = new Query.ListObjects(prefix, range, new String(delimiter, UTF_8), maxEntries);
  }

  void start() {
    // If no key can match, a read must still show that the bucket is open.
    client.startRead(query.range().isEmpty() ? new Query.GetObject(query.prefix()) : query, this);
  }

  @Override
  public boolean isWaiting() {
    return listener.isWaiting();
  }

  @Override
  public long getRetainedBytes() {
    return listener.getRetainedBytes() + earlierBytes;
  }

  @Override
  public @Nullable RequestTrace getTrace() {
    return listener.getTrace();
  }

  @Override
  public void onReadCompleted(QueryResult result) {
    if (query.range().isEmpty()) {
      listener.onListingCompleted(new ObjectPage(List.of(), null));
      return;
    }
    QueryResult.ObjectSegment segment = (QueryResult.ObjectSegment) result;
    ObjectPage page = segment.decodePage();
    boolean isLast = page.next() != null || segment.end().equals(query.range().end());
    if (isLast && earlierEntries.isEmpty()) {
      listener.onListingCompleted(page);
      return;
    }
    earlierEntries = Stream.concat(earlierEntries.stream(), page.entries().stream()).toList();
    ObjectKey afterEntries = ObjectPage.getPositionAfter(earlierEntries, query.range().start());
    // A common prefix may extend into the next range. A full page still asks that range, for no
    // entries, to learn whether a key remains.
    KeyRange remaining =
        new KeyRange(segment.end(), query.range().end())
            .intersect(new KeyRange(afterEntries, ObjectKey.MAX));
    if (isLast || remaining.isEmpty()) {
      listener.onListingCompleted(
          new ObjectPage(earlierEntries, page.next() == null ? null : afterEntries));
      return;
    }
    earlierBytes += page.entries().stream().mapToLong(ObjectPage.Entry::estimateBytes).sum();
    query =
        new Query.ListObjects(
            query.prefix(),
            remaining,
            query.delimiter(),
            query.maxEntries() - page.entries().size());
    client.startRead(query, this);
  }

  @Override
  public void onReadFailed(RuntimeException failure) {
    listener.onListingFailed(failure);
  }
}
