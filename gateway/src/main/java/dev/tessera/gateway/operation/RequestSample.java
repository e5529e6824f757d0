package dev.tessera.gateway.operation;

/**
 * An authenticated request on a bucket.
 *
 * @param key the object's key, or the prefix of a listing
 * @param sessionName empty unless the request has temporary credentials
 * @param expirationSeconds when those expire, or 0
 * @param byteCount the length of the accepted body, and of the response's
 */
public record RequestSample(
    String bucket,
    String key,
    String accessKeyId,
    String sessionName,
    long expirationSeconds,
    long byteCount) {}
