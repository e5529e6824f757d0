package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Writes, overwrites, deletes and reads back the keys of one prefix on its own thread, until a
 * request fails or it is stopped. It remembers what was acknowledged.
 */
final class CheckedWriter {
  static final String BUCKET = "checked";
  private static final int KEY_COUNT = 40;

  private final String prefix;
  private final Random random;
  private final Map<String, byte[]> acknowledged = new TreeMap<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final CompletableFuture<Void> run;
  private volatile boolean stopRequested;

  /** The write whose outcome is unknown, if one has failed. A null content is a deletion. */
  private String pendingKey;

  private byte[] pendingContent;

  CheckedWriter(int seed, Supplier<S3Client> clients) {
    prefix = "writer-" + seed + "/";
    random = new Random(seed);
    run =
        CompletableFuture.runAsync(
            () -> {
              while (!stopRequested) {
                writeAndReadBack(clients);
              }
            },
            task -> Thread.ofPlatform().daemon().start(task));
  }

  private void writeAndReadBack(Supplier<S3Client> clients) {
    String key = prefix + random.nextInt(KEY_COUNT);
    byte[] content = random.nextInt(4) == 0 ? null : new byte[1 << random.nextInt(6, 17)];
    pendingKey = key;
    pendingContent = content;
    if (content == null) {
      clients.get().deleteObject(request -> request.bucket(BUCKET).key(key));
      acknowledged.remove(key);
    } else {
      random.nextBytes(content);
      clients
          .get()
          .putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
      acknowledged.put(key, content);
    }
    pendingKey = null;
    writeCount.incrementAndGet();
    assertThat(readObject(clients.get(), key)).as(key).isEqualTo(content);
  }

  /** Waits for {@code count} further acknowledged writes, and throws if a request has failed. */
  void awaitWrites(int count) {
    int target = writeCount.get() + count;
    await().atMost(Duration.ofMinutes(2)).until(() -> run.isDone() || writeCount.get() >= target);
    run.getNow(null);
  }

  /** Stops the thread, and returns the failure that had ended it, or null. */
  Throwable stopAndGetFailure() {
    stopRequested = true;
    return run.handle((_, failure) -> failure == null ? null : failure.getCause()).join();
  }

  /** Asserts that reads and the listing show exactly the acknowledged writes and deletes. */
  void verifyContents(S3Client client) {
    if (pendingKey != null && Arrays.equals(readObject(client, pendingKey), pendingContent)) {
      acknowledged.compute(pendingKey, (_, _) -> pendingContent);
    }
    for (int index = 0; index < KEY_COUNT; index++) {
      assertThat(readObject(client, prefix + index))
          .as(prefix + index)
          .isEqualTo(acknowledged.get(prefix + index));
    }
    assertThat(client.listObjectsV2(request -> request.bucket(BUCKET).prefix(prefix)).contents())
        .extracting(S3Object::key)
        .isNotEmpty()
        .containsExactlyElementsOf(acknowledged.keySet());
  }

  private static byte[] readObject(S3Client client, String key) {
    try {
      return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray();
    } catch (NoSuchKeyException _) {
      return null;
    }
  }
}
