package dev.tessera.gateway.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.operation.Backends;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.object.ObjectRecord;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The backends of one event loop during the warm-up. Writes stay in memory. A sample of the reads
 * also goes to the cluster, for a bucket ID that it does not have, which opens the connections.
 */
final class WarmUpBackends {
  private static final int CLUSTER_READ_PERIOD = 4;
  private static final int PAGE_ENTRY_COUNT = 30;

  private final MetadataClient cluster;
  private final Map<ObjectKey, ObjectRecord> objects = new HashMap<>();

  WarmUpBackends(MetadataClient cluster) {
    this.cluster = cluster;
  }

  Backends createBackends(Bucket bucket) {
    Runnable noAction = () -> {};
    return new Backends(
        implementMethods(
            MetadataClient.class,
            Map.of(
                "getObject",
                    arguments -> getObject((ObjectKey) arguments[0], (Requester) arguments[1]),
                "listObjects",
                    arguments ->
                        listObjects(
                            (ObjectKey) arguments[0],
                            (byte[]) arguments[2],
                            (Requester) arguments[4]),
                "writeMutation", arguments -> writeMutation((Mutation) arguments[0]),
                "correctTime", arguments -> cluster.correctTime((long) arguments[0]),
                "createDeadline", _ -> cluster.createDeadline())),
        implementMethods(
            BlobClient.class,
            Map.of(
                "writeBlob", arguments -> discardBlob((ByteBuf) arguments[0]),
                "readBlob", arguments -> readZeros((int) arguments[2]),
                "beginUpload", _ -> noAction)),
        implementMethods(
            BucketRegistry.class,
            Map.of("getCachedBucket", _ -> bucket, "getFormerIds", _ -> List.of())),
        () -> completedFuture(true),
        _ -> completedFuture(true));
  }

  private CompletableFuture<Optional<ObjectRecord>> getObject(ObjectKey key, Requester requester) {
    return sampleRead(() -> cluster.getObject(key, requester))
        .thenApply(_ ->
            Optional.ofNullable(objects.get(key))
                .map(ObjectRecord.CODEC::encode)
                .map(ObjectRecord.CODEC::decode));
  }

  private CompletableFuture<ObjectPage> listObjects(
      ObjectKey prefix, byte[] delimiter, Requester requester) {
    List<ObjectPage.Entry> entries =
        objects.entrySet().stream()
            .limit(PAGE_ENTRY_COUNT)
            .map(object -> createEntry(object.getKey(), object.getValue()))
            .toList();
    byte[] page = ObjectPage.CODEC.encode(new ObjectPage(entries, null));
    return sampleRead(
            () -> cluster.listObjects(prefix, prefix, delimiter, PAGE_ENTRY_COUNT, requester))
        .thenApply(_ -> ObjectPage.CODEC.decode(page));
  }

  private static ObjectPage.Entry createEntry(ObjectKey key, ObjectRecord object) {
    return new ObjectPage.Entry(
        Arrays.copyOfRange(key.bytes(), Long.BYTES, key.bytes().length), object.summary());
  }

  private static CompletableFuture<?> sampleRead(Supplier<CompletableFuture<?>> read) {
    return ThreadLocalRandom.current().nextInt(CLUSTER_READ_PERIOD) == 0
        ? read.get()
        : completedFuture(true);
  }

  private CompletableFuture<MutationResult> writeMutation(Mutation mutation) {
    if (mutation instanceof Mutation.PutObject put) {
      objects.put(put.key(), put.object());
    }
    return completedFuture(MutationResult.OK);
  }

  private static CompletableFuture<BlobRef> discardBlob(ByteBuf data) {
    BlobRef blob = new BlobRef(0, 0, 0, data.readableBytes());
    data.release();
    return completedFuture(blob);
  }

  private static CompletableFuture<ByteBuf> readZeros(int length) {
    return completedFuture(ByteBufAllocator.DEFAULT.directBuffer(length).writeZero(length));
  }

  /** Returns a {@code type} whose methods throw unless {@code methodsByName} has them. */
  private static <T> T implementMethods(
      Class<T> type, Map<String, Function<Object[], Object>> methodsByName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Function<Object[], Object> implementation = methodsByName.get(method.getName());
              if (implementation == null) {
                throw new UnsupportedOperationException("The warm-up has no method=" + method);
              }
              return implementation.apply(arguments);
            }));
  }
}
