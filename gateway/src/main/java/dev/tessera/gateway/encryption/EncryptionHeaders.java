package dev.tessera.gateway.encryption;

import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.WrappedKey;
import dev.tessera.s3.Operation;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.server.S3Response;
import io.netty.util.AsciiString;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The encryption headers of one request. No error message quotes a key.
 *
 * @param requestsMasterKey whether the request asks for SSE-S3
 * @param customerKey that of the request's own object
 * @param sourceKey that of the source of a copy
 */
public record EncryptionHeaders(
    boolean requestsMasterKey, @Nullable CustomerKey customerKey, @Nullable CustomerKey sourceKey) {
  public static final EncryptionHeaders NONE = new EncryptionHeaders(false, null, null);
  public static final AsciiString ALGORITHM = AsciiString.cached("AES256");

  private static final AsciiString TYPE = AsciiString.cached("x-amz-server-side-encryption");
  private static final AsciiString KMS_KEY_ID =
      AsciiString.cached("x-amz-server-side-encryption-aws-kms-key-id");
  private static final KeyHeaders OBJECT_KEY = new KeyHeaders("x-amz-");
  private static final KeyHeaders SOURCE_KEY = new KeyHeaders("x-amz-copy-source-");

  private static final Set<Operation> CREATING_OPERATIONS =
      EnumSet.of(
          Operation.PUT_OBJECT,
          Operation.POST_OBJECT,
          Operation.COPY_OBJECT,
          Operation.CREATE_MULTIPART_UPLOAD);

  /** The three headers of a customer's key. */
  private record KeyHeaders(AsciiString algorithm, AsciiString key, AsciiString md5) {
    KeyHeaders(String prefix) {
      this(
          AsciiString.cached(prefix + "server-side-encryption-customer-algorithm"),
          AsciiString.cached(prefix + "server-side-encryption-customer-key"),
          AsciiString.cached(prefix + "server-side-encryption-customer-key-md5"));
    }

    boolean isPresent(RequestHeaders headers) {
      return headers.contains(algorithm) || headers.contains(key) || headers.contains(md5);
    }
  }

  /** Returns {@link #NONE} itself for a request without these headers. */
  public static EncryptionHeaders parse(RequestHeaders headers, Operation operation) {
    boolean isCopy = operation == Operation.COPY_OBJECT || operation == Operation.UPLOAD_PART_COPY;
    boolean hasSourceKey = isCopy && SOURCE_KEY.isPresent(headers);
    boolean hasKey = OBJECT_KEY.isPresent(headers);
    if (!hasKey && !hasSourceKey && !headers.contains(TYPE) && !headers.contains(KMS_KEY_ID)) {
      return NONE;
    }
    String type = findValue(headers, TYPE);
    if (type != null && hasKey) {
      throw createInvalid(TYPE + " cannot be combined with a customer-provided key.");
    } else if (type != null && !CREATING_OPERATIONS.contains(operation)) {
      throw createInvalid(TYPE + " is not valid for operation=" + operation.getApiName() + ".");
    } else if (type != null) {
      checkAlgorithm(type);
    }
    if (headers.contains(KMS_KEY_ID)) {
      throw createInvalid(KMS_KEY_ID + " requires SSE-KMS, which is not supported.");
    }
    return new EncryptionHeaders(
        type != null,
        hasKey ? parseKey(headers, OBJECT_KEY) : null,
        hasSourceKey ? parseKey(headers, SOURCE_KEY) : null);
  }

  /** Throws unless {@code name}, from a header or a bucket's configuration, selects SSE-S3. */
  public static void checkAlgorithm(String name) {
    if (name.startsWith("aws:kms")) {
      throw S3Error.NOT_IMPLEMENTED.withMessage("SSE-KMS is not supported. Use AES256.");
    } else if (!ALGORITHM.contentEquals(name)) {
      throw createInvalid("The encryption method must be AES256.");
    }
  }

  public boolean isEmpty() {
    return !requestsMasterKey && !hasCustomerKey();
  }

  public boolean hasCustomerKey() {
    return customerKey != null || sourceKey != null;
  }

  /** Adds the headers for an object or upload with {@code key}, which this request has accessed. */
  public S3Response setHeaders(S3Response response, @Nullable WrappedKey key) {
    if (key != null && !key.usesCustomerKey()) {
      response.setHeader(TYPE, ALGORITHM);
    } else if (key != null) {
      response.setHeader(OBJECT_KEY.algorithm, ALGORITHM);
      // A browser or proxy must not answer a request without the key from its cache.
      response.addVaryNames(OBJECT_KEY.key);
      if (customerKey != null) {
        response.setHeader(OBJECT_KEY.md5, customerKey.getMd5());
      }
    }
    return response;
  }

  /** Returns the plaintext of a checksum of the request's object, whose key has been verified. */
  public @Nullable ObjectChecksum decryptChecksum(@Nullable ObjectChecksum stored) {
    return customerKey == null ? stored : customerKey.decryptChecksum(stored);
  }

  /** Returns the stored form of a checksum of the request's object. */
  public @Nullable ObjectChecksum encryptChecksum(@Nullable ObjectChecksum checksum) {
    return customerKey == null ? checksum : customerKey.encryptChecksum(checksum);
  }

  private static CustomerKey parseKey(RequestHeaders headers, KeyHeaders names) {
    String algorithm = getValue(headers, names.algorithm);
    String encodedKey = getValue(headers, names.key);
    if (!ALGORITHM.contentEquals(algorithm)) {
      throw S3Error.INVALID_ENCRYPTION_ALGORITHM.withMessage(names.algorithm + " must be AES256.");
    }
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(encodedKey);
    } catch (IllegalArgumentException notBase64) {
      bytes = new byte[0];
    }
    if (bytes.length != CustomerKey.LENGTH) {
      throw createInvalid(names.key + " must be " + CustomerKey.LENGTH + " bytes in Base64.");
    }
    CustomerKey key = new CustomerKey(bytes);
    if (!key.getMd5().equals(getValue(headers, names.md5))) {
      throw createInvalid(names.md5 + " does not match the key.");
    }
    return key;
  }

  private static String getValue(RequestHeaders headers, AsciiString name) {
    String value = findValue(headers, name);
    if (value == null) {
      throw createInvalid("A request with a customer-provided key requires " + name + ".");
    }
    return value;
  }

  /** A presigned URL may have a header both in its query and among its signed headers. */
  private static @Nullable String findValue(RequestHeaders headers, AsciiString name) {
    List<String> values = headers.getAll(name);
    if (!values.stream().allMatch(value -> value.equals(values.getFirst()))) {
      throw createInvalid(name + " has several values.");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  private static S3Exception createInvalid(String message) {
    return S3Error.INVALID_ARGUMENT.withMessage(message);
  }
}
