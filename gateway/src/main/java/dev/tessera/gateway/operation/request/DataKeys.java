package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.encryption.CustomerKey;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.encryption.EncryptionHeaders;
import dev.tessera.gateway.encryption.EncryptionSettings;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which key encrypts a write, and whether a request may use a stored key. */
public record DataKeys(EncryptionSettings settings, MetadataClient metadata) {
  /** A bucket with this configuration document has SSE-S3 as its default. */
  public static final String DOCUMENT_NAME = "encryption";

  /** Sets {@link Request#encryption} from {@code head}, or throws. */
  public void acceptHeaders(Request request, S3Request head, Operation operation) {
    EncryptionHeaders headers = EncryptionHeaders.parse(head.headers(), operation);
    if (headers.isEmpty()) {
      return;
    }
    checkWireVersion();
    if (headers.hasCustomerKey() && !usesHttps(request)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "A request with a customer-provided key must use a secure connection (HTTPS).");
    }
    request.encryption = headers;
  }

  public void checkWireVersion() {
    if (!metadata.allowsWireVersion(WrappedKey.WIRE_VERSION)) {
      throw S3Error.NOT_IMPLEMENTED.withMessage(
          "Server-side encryption is available after 'tessera upgrade finalize'.");
    }
  }

  /** Returns whether a new object of {@code request} in {@code bucket} gets SSE-S3. */
  public static boolean selectsMasterKey(Request request, @Nullable Bucket bucket) {
    return request.encryption.customerKey() == null
        && (request.encryption.requestsMasterKey()
            || (bucket != null && bucket.findDocument(DOCUMENT_NAME) != null));
  }

  /** Returns the key of a new object or upload in {@code bucket}, or null for plaintext. */
  public @Nullable DataKey generateKey(Request request, Bucket bucket) {
    if (selectsMasterKey(request, bucket)) {
      // Without the master key, the write fails before its body is read.
      settings.keyring().getActiveKey();
    } else if (request.encryption.customerKey() == null) {
      return null;
    }
    return DataKey.generate();
  }

  /**
   * Wraps a result of {@link #generateKey}. Call it just before the commit: a rotation waits for
   * the deadlines of writes, but not for their bodies.
   */
  public WrappedKey wrapKey(Request request, DataKey key) {
    CustomerKey customerKey = request.encryption.customerKey();
    return customerKey != null
        ? customerKey.wrapKey(key)
        : settings.keyring().getActiveKey().wrapKey(key);
  }

  /** Like {@link #wrapKey}, for the key of an upload that is being completed. */
  public WrappedKey rewrapKey(WrappedKey stored) {
    return stored.usesCustomerKey()
        ? stored
        : settings.keyring().getActiveKey().wrapKey(settings.keyring().unwrapKey(stored));
  }

  /**
   * Throws unless {@code customerKey} is the one that an object with {@code stored} requires, or
   * both are absent. Returns the data key of an SSE-C object, and otherwise null.
   */
  public static @Nullable DataKey checkObjectKey(
      @Nullable WrappedKey stored, @Nullable CustomerKey customerKey) {
    return checkCustomerKey(stored, customerKey, "object", S3Error.ACCESS_DENIED);
  }

  /** Like {@link #checkObjectKey}, with the errors of a multipart upload. */
  public static @Nullable DataKey checkUploadKey(
      @Nullable WrappedKey stored, @Nullable CustomerKey customerKey) {
    return checkCustomerKey(stored, customerKey, "upload", S3Error.INVALID_REQUEST);
  }

  /**
   * Returns the data key in {@code stored}, or null for plaintext.
   *
   * @param checkedKey the result of {@link #checkObjectKey} or {@link #checkUploadKey}
   */
  public @Nullable DataKey unwrapKey(@Nullable WrappedKey stored, @Nullable DataKey checkedKey) {
    return stored == null || stored.usesCustomerKey()
        ? checkedKey
        : settings.keyring().unwrapKey(stored);
  }

  private static @Nullable DataKey checkCustomerKey(
      @Nullable WrappedKey stored,
      @Nullable CustomerKey customerKey,
      String subject,
      S3Error wrongKeyError) {
    if (stored == null || !stored.usesCustomerKey()) {
      if (customerKey != null) {
        throw S3Error.INVALID_REQUEST.withMessage(
            "The " + subject + " is not encrypted with a customer-provided key.");
      }
      return null;
    } else if (customerKey == null) {
      throw S3Error.INVALID_REQUEST.withMessage(
          "The "
              + subject
              + " is encrypted with a customer-provided key, which the request lacks.");
    }
    DataKey key = customerKey.unwrapKey(stored);
    if (key == null) {
      // Some clients recognize this error by the last words.
      throw wrongKeyError.withMessage(
          "The " + subject + " has another key. The request must provide the correct secret key.");
    }
    return key;
  }

  private boolean usesHttps(Request request) {
    if (request.exchange.usesTls()) {
      return true;
    }
    // A proxy may append its header to one that the client has sent.
    List<String> protocols = request.exchange.getRequest().headers().getAll("x-forwarded-proto");
    return settings.trustsTlsProxy()
        && !protocols.isEmpty()
        && protocols.stream()
            .flatMap(line -> Stream.of(line.split(",", -1)))
            .allMatch(protocol -> protocol.trim().equalsIgnoreCase("https"));
  }
}
