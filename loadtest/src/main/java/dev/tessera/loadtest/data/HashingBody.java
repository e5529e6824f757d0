package dev.tessera.loadtest.data;

import dev.tessera.loadtest.client.Body;
import dev.tessera.loadtest.client.Digests;
import java.security.MessageDigest;
import java.util.function.ObjIntConsumer;

/**
 * Computes the ETag of a body while it is sent. Hashing 256 MB at once blocks for half a second.
 */
public final class HashingBody implements Body {
  private final Body body;
  private final MessageDigest md5 = Digests.createDigest("MD5");
  private long hashedBytes;

  public HashingBody(Body body) {
    this.body = body;
  }

  @Override
  public long size() {
    return body.size();
  }

  @Override
  public void forEachBlock(long start, long end, ObjIntConsumer<byte[]> consumer) {
    if (start != hashedBytes) {
      body.forEachBlock(start, end, consumer);
      return;
    }
    hashedBytes = end;
    body.forEachBlock(
        start,
        end,
        (block, length) -> {
          md5.update(block, 0, length);
          consumer.accept(block, length);
        });
  }

  /** Hashes the bytes that have not been sent, and returns the ETag. Call it once. */
  public Etag computeEtag() {
    forEachBlock(hashedBytes, size(), (_, _) -> {});
    return Etag.ofDigest(md5.digest());
  }
}
