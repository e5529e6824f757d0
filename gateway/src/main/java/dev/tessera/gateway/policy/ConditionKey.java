package dev.tessera.gateway.policy;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A property of a request that a policy's condition can test. */
public enum ConditionKey {
  PREFIX("s3", "prefix"),
  DELIMITER("s3", "delimiter"),
  USER_ID("aws", "userid"),
  SECURE_TRANSPORT("aws", "SecureTransport"),
  REFERER("aws", "Referer"),
  ENCRYPTION("s3", "x-amz-server-side-encryption"),
  CUSTOMER_ALGORITHM("s3", "x-amz-server-side-encryption-customer-algorithm");

  private static final Map<String, ConditionKey> KEYS_BY_LOCAL_NAME =
      Stream.of(values()).collect(Collectors.toUnmodifiableMap(key -> key.localName, key -> key));

  private final String namespace;
  private final String localName;

  ConditionKey(String namespace, String localName) {
    this.namespace = namespace;
    this.localName = localName;
  }

  /** Returns the name without its namespace, which is also that of the parameter or header. */
  public String getLocalName() {
    return localName;
  }

  String getPolicyName() {
    return namespace + ":" + localName;
  }

  boolean isEncryptionHeader() {
    return this == ENCRYPTION || this == CUSTOMER_ALGORITHM;
  }

  /** A key's holder can encode any name in a token. That is tested like a listing's prefix. */
  static ConditionKey ofLocalName(String localName) {
    return KEYS_BY_LOCAL_NAME.getOrDefault(localName, PREFIX);
  }
}
