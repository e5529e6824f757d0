package dev.tessera.gateway.operation.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.policy.BucketPolicy;
import dev.tessera.gateway.policy.PublicAccessBlock;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.rpc.WireVersions;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operations on a bucket's policy and its public access block. */
public final class PolicyOperations {
  private static final int MAX_BLOCK_BYTES = 4 << 10;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final Store store;
  private final BucketRegistry registry;
  private final BucketDocuments documents;

  public PolicyOperations(Store store, BucketRegistry registry) {
    this.store = store;
    this.registry = registry;
    this.documents = new BucketDocuments(store);
  }

  public CompletableFuture<S3Response> getPolicy(Request request) {
    return documents
        .fetchBucket(request)
        .thenApply(bucket -> {
          String document = bucket.findDocument(BucketPolicy.DOCUMENT_NAME);
          if (document == null) {
            throw S3Error.NO_SUCH_BUCKET_POLICY.withMessage("The bucket has no policy.");
          }
          return new S3Response(200)
              .setHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
              .setContent(Unpooled.wrappedBuffer(document.getBytes(UTF_8)));
        });
  }

  public CompletableFuture<S3Response> putPolicy(Request request) {
    return store
        .bodies()
        .readBody(request, BucketPolicy.MAX_DOCUMENT_BYTES, PolicyOperations::decodePolicy)
        .thenCompose(document -> {
          boolean isPublic = BucketPolicy.parse(document, request.head.bucket()).isPublic();
          return changeAccess(
              request,
              BucketPolicy.DOCUMENT_NAME,
              document,
              bucket -> {
                PublicAccessBlock block = PublicAccessBlock.findInBucket(bucket);
                if (isPublic && block != null && block.blocksPublicPolicy()) {
                  throw S3Error.ACCESS_DENIED.withMessage(
                      "The policy is public, and the bucket has BlockPublicPolicy=true. Change that with PutPublicAccessBlock or DeletePublicAccessBlock first.");
                }
              });
        })
        .thenApply(_ -> new S3Response(204));
  }

  public CompletableFuture<S3Response> deletePolicy(Request request) {
    return deleteDocument(request, BucketPolicy.DOCUMENT_NAME, null);
  }

  public CompletableFuture<S3Response> getPolicyStatus(Request request) {
    return documents
        .fetchBucket(request)
        .thenApply(bucket -> {
          String document = bucket.findDocument(BucketPolicy.DOCUMENT_NAME);
          boolean isPublic =
              document != null && BucketPolicy.parse(document, bucket.name()).isPublic();
          return S3Response.ofXml(new XmlWriter("PolicyStatus").writeElement("IsPublic", isPublic));
        });
  }

  public CompletableFuture<S3Response> getPublicAccessBlock(Request request) {
    return documents
        .fetchBucket(request)
        .thenApply(bucket -> {
          PublicAccessBlock block = PublicAccessBlock.findInBucket(bucket);
          if (block == null) {
            throw S3Error.NO_SUCH_PUBLIC_ACCESS_BLOCK_CONFIGURATION.withMessage(
                "The bucket has no public access block.");
          }
          return S3Response.ofXml(block.toXml());
        });
  }

  public CompletableFuture<S3Response> putPublicAccessBlock(Request request) {
    return store
        .bodies()
        .readXml(request, MAX_BLOCK_BYTES, PublicAccessBlock.ROOT)
        .thenCompose(document ->
            changeAccess(
                request,
                PublicAccessBlock.DOCUMENT_NAME,
                PublicAccessBlock.parse(document).toXml().finishDocument().toString(UTF_8),
                _ -> {}))
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> deletePublicAccessBlock(Request request) {
    return deleteDocument(
        request, PublicAccessBlock.DOCUMENT_NAME, PublicAccessBlock.DELETED_DOCUMENT);
  }

  private CompletableFuture<S3Response> deleteDocument(
      Request request, String name, @Nullable String replacement) {
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ -> changeAccess(request, name, replacement, _ -> {}))
        .thenApply(_ -> new S3Response(204));
  }

  /** Completes once the bound of a revocation holds for the change. */
  private CompletableFuture<?> changeAccess(
      Request request, String name, @Nullable String value, Consumer<Bucket> precondition) {
    // A gateway of an earlier release would ignore a denial.
    if (!store.metadata().allowsWireVersion(WireVersions.VERSION_4)) {
      throw S3Error.NOT_IMPLEMENTED.withMessage(
          "Bucket policies are available after 'tessera upgrade finalize'.");
    }
    return documents
        .fetchBucket(request)
        .thenCompose(bucket -> {
          precondition.accept(bucket);
          return documents.storeDocument(request, bucket, name, value);
        })
        .thenCompose(_ -> registry.awaitPropagation());
  }

  private static String decodePolicy(byte[] body) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw S3Error.MALFORMED_POLICY.withMessage("The bucket policy is not encoded in UTF-8.");
    }
  }
}
