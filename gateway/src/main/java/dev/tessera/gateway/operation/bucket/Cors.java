package dev.tessera.gateway.operation.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.rpc.netty.ThrottledLog;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.browser.CorsConfiguration;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A bucket's CORS configuration, preflight requests, and the CORS headers of other responses. */
public final class Cors {
  private static final String CONFIGURATION_NAME = "cors";
  private static final int MAX_CACHED_CONFIGURATIONS = 64;
  private static final ThrottledLog LOG = new ThrottledLog(Cors.class);

  private final Store store;
  private final BucketRegistry registry;
  private final BucketDocuments documents;
  private final LoadingCache<String, CorsConfiguration> parsedDocuments =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_CONFIGURATIONS)
          .executor(Runnable::run)
          .build(Cors::parseStoredDocument);

  public Cors(Store store, BucketRegistry registry) {
    this.store = store;
    this.registry = registry;
    this.documents = new BucketDocuments(store);
  }

  public CompletableFuture<S3Response> getConfiguration(Request request) {
    return documents
        .fetchBucket(request)
        .thenApply(bucket -> {
          CorsConfiguration configuration = findConfiguration(bucket);
          if (configuration == null) {
            throw S3Error.NO_SUCH_CORS_CONFIGURATION.withMessage(
                "The bucket has no CORS configuration.");
          } else if (configuration.rules().isEmpty()) {
            throw S3Error.INTERNAL_ERROR.withMessage(
                "The stored CORS configuration is invalid. Replace or delete it.");
          }
          return S3Response.ofXml(configuration.toXml());
        });
  }

  public CompletableFuture<S3Response> putConfiguration(Request request) {
    return store
        .bodies()
        .readXml(request, CorsConfiguration.MAX_DOCUMENT_BYTES, CorsConfiguration.ROOT)
        .thenCompose(document ->
            storeConfiguration(
                request,
                CorsConfiguration.parse(document).toXml().finishDocument().toString(UTF_8),
                200));
  }

  public CompletableFuture<S3Response> deleteConfiguration(Request request) {
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ -> storeConfiguration(request, null, 204));
  }

  /** Responds without authentication. {@link #addHeaders} then adds the rule's headers. */
  public CompletableFuture<S3Response> respondToPreflight(Request request) {
    S3Request head = request.head;
    if (!head.headers().contains(HttpHeaderNames.ORIGIN)
        || !head.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)) {
      throw S3Error.BAD_REQUEST.withMessage(
          "A preflight requires Origin and Access-Control-Request-Method.");
    }
    // Only the local copy is used, so that anonymous requests put no load on the coordinators.
    CorsConfiguration configuration = findConfiguration(registry.getCachedBucket(head.bucket()));
    if (configuration == null || configuration.createResponseHeaders(head).isEmpty()) {
      throw S3Error.ACCESS_FORBIDDEN.withMessage(
          "No CORS rule allows this origin, method and headers.");
    }
    return completedFuture(new S3Response(200));
  }

  /**
   * Adds the headers of the matching rule, also to an error, which a script must be able to read.
   */
  public void addHeaders(S3Request head, S3Response response) {
    CorsConfiguration configuration = findConfiguration(registry.getCachedBucket(head.bucket()));
    if (configuration != null) {
      // Also without Origin, or a browser would reuse this response for a cross-origin request.
      response.addVaryNames(
          "Origin, Access-Control-Request-Headers, Access-Control-Request-Method");
      if (head.headers().contains(HttpHeaderNames.ORIGIN)) {
        configuration.createResponseHeaders(head).forEach(response::setHeader);
      }
    }
  }

  private CompletableFuture<S3Response> storeConfiguration(
      Request request, @Nullable String document, int status) {
    return documents
        .fetchBucket(request)
        .thenCompose(
            bucket -> documents.storeDocument(request, bucket, CONFIGURATION_NAME, document))
        .thenApply(_ -> new S3Response(status));
  }

  /** A {@code document} that does not parse has no rules, and so allows no origin. */
  private static CorsConfiguration parseStoredDocument(String document) {
    try {
      return CorsConfiguration.parse(
          XmlElement.parse(document.getBytes(UTF_8), CorsConfiguration.ROOT));
    } catch (S3Exception e) {
      LOG.warn("Ignoring a stored CORS configuration: {}", e.getError().getCode());
      return new CorsConfiguration(List.of());
    }
  }

  private @Nullable CorsConfiguration findConfiguration(@Nullable Bucket bucket) {
    String document = bucket == null ? null : bucket.findDocument(CONFIGURATION_NAME);
    return document == null ? null : parsedDocuments.get(document);
  }
}
