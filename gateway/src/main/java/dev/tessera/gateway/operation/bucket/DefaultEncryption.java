package dev.tessera.gateway.operation.bucket;

import dev.tessera.gateway.encryption.EncryptionHeaders;
import dev.tessera.gateway.encryption.EncryptionSettings;
import dev.tessera.gateway.operation.request.DataKeys;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** GetBucketEncryption, PutBucketEncryption and DeleteBucketEncryption. */
public record DefaultEncryption(Store store) {
  static final String ROOT = "ServerSideEncryptionConfiguration";

  private static final String DEFAULT = "ApplyServerSideEncryptionByDefault";
  private static final String BLOCKED_TYPES = "BlockedEncryptionTypes";
  private static final int MAX_DOCUMENT_BYTES = 16 << 10;
  private static final String ALGORITHM = EncryptionHeaders.ALGORITHM.toString();

  public CompletableFuture<S3Response> getConfiguration(Request request) {
    return new BucketDocuments(store)
        .fetchBucket(request)
        .thenApply(bucket -> {
          if (bucket.findDocument(DataKeys.DOCUMENT_NAME) == null) {
            throw S3Error.ENCRYPTION_CONFIGURATION_NOT_FOUND.withMessage(
                "The bucket has no encryption configuration.");
          }
          return S3Response.ofXml(
              new XmlWriter(ROOT)
                  .openElement("Rule")
                  .openElement(DEFAULT)
                  .writeElement("SSEAlgorithm", ALGORITHM)
                  .closeElement(DEFAULT)
                  .writeElement("BucketKeyEnabled", false)
                  .closeElement("Rule"));
        });
  }

  /** Responds when every gateway encrypts the uploads that it starts. */
  public CompletableFuture<S3Response> putConfiguration(Request request) {
    EncryptionSettings settings = store.keys().settings();
    return store
        .bodies()
        .readXml(request, MAX_DOCUMENT_BYTES, ROOT)
        .thenCompose(document -> {
          checkDocument(document);
          store.keys().checkWireVersion();
          // A default without a master key would fail every upload.
          settings.keyring().getActiveKey();
          return storeDocument(request, ALGORITHM);
        })
        .thenCompose(_ -> refreshGateways())
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> deleteConfiguration(Request request) {
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ -> {
          store.keys().checkWireVersion();
          return storeDocument(request, null);
        })
        .thenCompose(_ -> refreshGateways())
        .thenApply(_ -> new S3Response(204));
  }

  private CompletableFuture<?> refreshGateways() {
    return store
        .keys()
        .settings()
        .refreshGateways()
        .get()
        .whenCompleteAsync((_, _) -> {}, store.transfers().loop());
  }

  private CompletableFuture<Bucket> storeDocument(Request request, @Nullable String value) {
    BucketDocuments documents = new BucketDocuments(store);
    return documents
        .fetchBucket(request)
        .thenCompose(
            bucket -> documents.storeDocument(request, bucket, DataKeys.DOCUMENT_NAME, value));
  }

  /** Throws unless {@code document} selects SSE-S3, on which a bucket key has no effect. */
  static void checkDocument(XmlElement document) {
    XmlElement rule = getOnlyChild(document, "Rule", Set.of());
    XmlElement method = getOnlyChild(rule, DEFAULT, Set.of("BucketKeyEnabled", BLOCKED_TYPES));
    getOnlyChild(method, "SSEAlgorithm", Set.of("KMSMasterKeyID"));
    EncryptionHeaders.checkAlgorithm(method.getText("SSEAlgorithm").trim());
    if (!method.getTexts("KMSMasterKeyID").stream().allMatch(String::isBlank)) {
      throw S3Error.INVALID_ARGUMENT.withMessage("KMSMasterKeyID is not valid with AES256.");
    }
    if (!rule.getChildren(BLOCKED_TYPES).stream()
        .flatMap(types -> types.children().stream())
        .allMatch(type -> type.text().trim().equals("NONE"))) {
      throw S3Error.NOT_IMPLEMENTED.withMessage(BLOCKED_TYPES + " is not supported.");
    }
  }

  private static XmlElement getOnlyChild(
      XmlElement parent, String name, Set<String> optionalNames) {
    List<XmlElement> required =
        parent.children().stream().filter(child -> !optionalNames.contains(child.name())).toList();
    if (required.size() != 1 || !required.getFirst().name().equals(name)) {
      throw S3Error.MALFORMED_XML.withMessage(
          parent.name() + " must have exactly one " + name + ", and no unknown element.");
    }
    return required.getFirst();
  }
}
