package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.check.SharedKeyChecker;
import dev.tessera.loadtest.client.Digests;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.Etag;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One key that all generators of a bucket read and overwrite, whatever their prefix and seed. */
public final class SharedKey {
  private static final String NAME = "shared/hot.jpg";
  private static final int SIZE_BYTES = 4096;

  private final double readShare;
  private final SharedKeyChecker checker;

  /** Independent of the run's seed, so that no two generators write the same content. */
  private final SecureRandom contentSeeds = new SecureRandom();

  public SharedKey(double readShare, Findings findings) {
    this.readShare = readShare;
    this.checker = new SharedKeyChecker(NAME, findings);
  }

  public Request createWrite() {
    return new Write();
  }

  /** Returns a read that replaces one of {@code requestClass}, or null. */
  @Nullable Request drawRead(RequestClass requestClass, RandomGenerator random) {
    return random.nextDouble() < readShare
        ? new Read(requestClass == RequestClass.CONTENT_READ)
        : null;
  }

  private final class Read implements Request {
    private final boolean isGet;
    private long startTime;
    private @Nullable MessageDigest bodyDigest;

    Read(boolean isGet) {
      this.isGet = isGet;
    }

    @Override
    public HttpRequest createRequest() {
      startTime = checker.startAttempt();
      return HttpRequest.of(isGet ? "GET" : "HEAD", NAME, "");
    }

    @Override
    public @Nullable Consumer<ByteBuffer> openBody(HttpResponse response) {
      if (!isGet || response.getStatus() != 200) {
        return null;
      }
      bodyDigest = Digests.createDigest("MD5");
      return bodyDigest::update;
    }

    @Override
    public boolean onResponse(HttpResponse response) {
      if (response.getStatus() == 404) {
        checker.reportAnomaly(Anomaly.LOST_WRITE, "a read found no object");
        return true;
      }
      if (response.getStatus() != 200) {
        return false;
      }
      Etag etag = Etag.parse(response.getEtag());
      if (response.getContentLength() != SIZE_BYTES
          || (bodyDigest != null && !etag.equals(Etag.ofDigest(bodyDigest.digest())))) {
        checker.reportAnomaly(
            Anomaly.CORRUPT_CONTENT, "a read returned ETag " + etag + " with another size or body");
      }
      checker.checkRead(startTime, etag);
      return true;
    }

    @Override
    public Operation getOperation() {
      return isGet ? Operation.SHARED_GET : Operation.SHARED_HEAD;
    }

    @Override
    public String getName() {
      return NAME;
    }

    @Override
    public long getByteCount() {
      return bodyDigest == null ? 0 : SIZE_BYTES;
    }
  }

  /** Each attempt has new content, because an earlier one may have been applied and replaced. */
  private final class Write implements Request {
    private long startTime;
    private long contentSeed;

    @Override
    public HttpRequest createRequest() {
      contentSeed = contentSeeds.nextLong();
      startTime = checker.startAttempt();
      return new HttpRequest(
          "PUT",
          NAME,
          "",
          "",
          Payload.withChecksum(new Content(contentSeed, SIZE_BYTES), SIZE_BYTES));
    }

    @Override
    public boolean onResponse(HttpResponse response) {
      if (response.getStatus() != 200) {
        return false;
      }
      Etag etag = Etag.compute(new Content(contentSeed, SIZE_BYTES));
      if (!etag.equals(Etag.parse(response.getEtag()))) {
        checker.reportAnomaly(
            Anomaly.CORRUPT_CONTENT,
            "PUT returned ETag " + response.getEtag() + ", expected " + etag);
      }
      checker.acknowledgeWrite(startTime, etag);
      return true;
    }

    @Override
    public Operation getOperation() {
      return Operation.OVERWRITE;
    }

    @Override
    public String getName() {
      return NAME;
    }

    @Override
    public long getByteCount() {
      return SIZE_BYTES;
    }
  }
}
