package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.BucketClosedException;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteDeadline;
import dev.tessera.gateway.metadata.WritePermit;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.rpc.RpcException;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** In-memory metadata with the contract of {@link MetadataClient}, shared by all event loops. */
final class FakeMetadata {
  final NavigableMap<ObjectKey, ObjectRecord> objects = new ConcurrentSkipListMap<>();
  final Map<Long, Integer> closedAttempts = new ConcurrentHashMap<>();
  volatile Runnable beforeWait = () -> {};
  final AtomicInteger waitCount = new AtomicInteger();
  final AtomicInteger deadlineCount = new AtomicInteger();
  final List<WriteDeadline> writeDeadlines = new CopyOnWriteArrayList<>();
  volatile boolean admitting = true;
  volatile boolean deadlinesExpired;
  volatile RuntimeException failure;
  volatile Runnable afterNextRead;
  private final NavigableMap<ObjectKey, NavigableMap<String, Upload>> uploads = new TreeMap<>();

  MetadataClient createClient(EventLoop loop) {
    return new MetadataClient() {
      @Override
      public CompletableFuture<Optional<ObjectRecord>> getObject(
          ObjectKey key, Requester requester) {
        return call(
            loop,
            key,
            () -> {
              Optional<ObjectRecord> object = Optional.ofNullable(objects.get(key));
              Runnable action = afterNextRead;
              afterNextRead = null;
              if (action != null) {
                action.run();
              }
              return object;
            });
      }

      @Override
      public CompletableFuture<ObjectPage> listObjects(
          ObjectKey prefix,
          ObjectKey start,
          byte[] delimiter,
          int maxEntries,
          Requester requester) {
        return call(
            loop, prefix, () -> list(prefix, start, new String(delimiter, UTF_8), maxEntries));
      }

      @Override
      public CompletableFuture<Optional<Upload>> getUpload(
          ObjectKey key, String uploadId, boolean includeParts) {
        return call(loop, key, () -> Optional.ofNullable(getUploads(key).get(uploadId)));
      }

      @Override
      public CompletableFuture<List<Upload>> listUploads(
          ObjectKey prefix, ObjectKey start, String afterUploadId, int maxEntries) {
        return call(
            loop,
            prefix,
            () ->
                uploads.tailMap(start).values().stream()
                    .flatMap(byId -> byId.values().stream())
                    .filter(upload -> KeyRange.ofPrefix(prefix).contains(upload.key()))
                    .filter(upload ->
                        !upload.key().equals(start)
                            || upload.record().uploadId().compareTo(afterUploadId) > 0)
                    .limit(maxEntries)
                    .toList());
      }

      @Override
      public WritePermit admitWrite(ObjectKey key) {
        return !admitting
            ? null
            : new WritePermit() {
              @Override
              public void beginWait() {
                beforeWait.run();
                waitCount.incrementAndGet();
              }

              @Override
              public void release() {}
            };
      }

      @Override
      public long correctTime(long localMillis) {
        return localMillis;
      }

      @Override
      public WriteDeadline createDeadline() {
        return new WriteDeadline(Map.of(0, (long) deadlineCount.incrementAndGet()), 0);
      }

      @Override
      public CompletableFuture<MutationStatus> writeMutation(
          Mutation mutation, WriteSource source) {
        writeDeadlines.add(source.deadline());
        return deadlinesExpired
            ? CompletableFuture.failedFuture(
                new RpcException(RpcException.Code.UNAVAILABLE, "The deadline has passed"))
            : call(loop, mutation.key(), () -> apply(mutation));
      }

      @Override
      public CompletableFuture<MutationStatus> closeBucket(long bucketId, int attempt) {
        return CompletableFuture.supplyAsync(() -> close(bucketId, attempt), loop);
      }

      @Override
      public CompletableFuture<MutationStatus> reopenBucket(long bucketId, int attempt) {
        closedAttempts.computeIfPresent(bucketId, (_, closed) -> closed <= attempt ? null : closed);
        return completedFuture(MutationStatus.OK);
      }
    };
  }

  private <T> CompletableFuture<T> call(EventLoop loop, ObjectKey key, Supplier<T> action) {
    assertThat(loop.inEventLoop()).isTrue();
    return CompletableFuture.supplyAsync(
        () -> {
          synchronized (this) {
            if (failure != null) {
              throw failure;
            } else if (closedAttempts.containsKey(key.getBucketId())) {
              throw new BucketClosedException(key.getBucketId());
            }
            return action.get();
          }
        },
        loop);
  }

  private synchronized MutationStatus close(long bucketId, int attempt) {
    if (objects.keySet().stream().anyMatch(key -> key.getBucketId() == bucketId)) {
      return MutationStatus.BUCKET_NOT_EMPTY;
    }
    closedAttempts.put(bucketId, attempt);
    return MutationStatus.OK;
  }

  private ObjectPage list(ObjectKey prefix, ObjectKey start, String delimiter, int maxEntries) {
    List<ObjectPage.Entry> entries = new ArrayList<>();
    ObjectKey key = objects.ceilingKey(start.isBefore(prefix) ? prefix : start);
    while (key != null && KeyRange.ofPrefix(prefix).contains(key)) {
      if (entries.size() == maxEntries) {
        return new ObjectPage(entries, key);
      }
      String name = new String(key.getName(), UTF_8);
      int index =
          delimiter.isEmpty()
              ? -1
              : name.indexOf(delimiter, new String(prefix.getName(), UTF_8).length());
      ObjectKey listed =
          index < 0
              ? key
              : ObjectKey.of(key.getBucketId(), name.substring(0, index + delimiter.length()));
      entries.add(
          new ObjectPage.Entry(listed.getName(), index < 0 ? objects.get(key).summary() : null));
      key = objects.ceilingKey(index < 0 ? key.getSuccessor() : listed.getPrefixEnd());
    }
    return new ObjectPage(entries, null);
  }

  private NavigableMap<String, Upload> getUploads(ObjectKey key) {
    return uploads.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private MutationStatus apply(Mutation mutation) {
    ObjectKey key = mutation.key();
    Map<String, Upload> keyUploads = getUploads(key);
    return switch (mutation) {
      case Mutation.PutObject put ->
          applyIf(key, put.condition(), () -> objects.put(key, put.object()));
      case Mutation.DeleteObject delete ->
          objects.containsKey(key)
              ? applyIf(key, delete.condition(), () -> objects.remove(key))
              : MutationStatus.OK;
      case Mutation.SetTags tags ->
          objects.computeIfPresent(key, (_, object) -> object.withTags(tags.tags())) == null
              ? MutationStatus.NO_SUCH_KEY
              : MutationStatus.OK;
      case Mutation.CreateUpload create ->
          applyIf(
              key,
              Condition.NONE,
              () ->
                  keyUploads.put(
                      create.upload().uploadId(), new Upload(key, create.upload(), List.of())));
      case Mutation.PutPart put ->
          keyUploads.computeIfPresent(put.uploadId(), (_, upload) -> addPart(upload, put.part()))
                  == null
              ? MutationStatus.NO_SUCH_UPLOAD
              : MutationStatus.OK;
      case Mutation.CompleteUpload complete ->
          keyUploads.containsKey(complete.object().multipart().uploadId())
              ? applyIf(
                  key,
                  complete.condition(),
                  () -> {
                    keyUploads.remove(complete.object().multipart().uploadId());
                    objects.put(key, complete.object());
                  })
              : MutationStatus.NO_SUCH_UPLOAD;
      case Mutation.AbortUpload abort ->
          keyUploads.remove(abort.uploadId()) == null
              ? MutationStatus.NO_SUCH_UPLOAD
              : MutationStatus.OK;
      default -> throw new AssertionError("Operations never send " + mutation);
    };
  }

  private static Upload addPart(Upload upload, PartRecord part) {
    return new Upload(
        upload.key(),
        upload.record(),
        Stream.concat(
                upload.parts().stream().filter(other -> other.number() != part.number()),
                Stream.of(part))
            .sorted(Comparator.comparingInt(PartRecord::number))
            .toList());
  }

  private MutationStatus applyIf(ObjectKey key, Condition condition, Runnable change) {
    ObjectRecord current = objects.get(key);
    if (current == null && condition.ifMatch() != null) {
      return MutationStatus.NO_SUCH_KEY;
    } else if (current != null
        && (condition.ifAbsent()
            || (condition.ifMatch() != null
                && !List.of("*", current.summary().etag()).contains(condition.ifMatch())))) {
      return MutationStatus.PRECONDITION_FAILED;
    }
    change.run();
    return MutationStatus.OK;
  }
}
