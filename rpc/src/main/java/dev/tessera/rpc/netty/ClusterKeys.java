package dev.tessera.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;

/**
 * The content of a credentials file. A node authenticates with the first key and trusts all of
 * them. Only a rotation has two. Immutable.
 */
public final class ClusterKeys {
  public static final int ROTATION_STEP_COUNT = 3;

  private static final String KEY_FORMAT =
      "-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]{64,})-----END PRIVATE KEY-----\\s+"
          + "-----BEGIN CERTIFICATE-----([A-Za-z0-9+/=\\s]+)-----END CERTIFICATE-----\\s*";

  /** An editor may add a byte order mark or blank lines. */
  private static final Pattern FILE_FORMAT =
      Pattern.compile("(?:\\xEF\\xBB\\xBF)?\\s*" + KEY_FORMAT + "(?:" + KEY_FORMAT + ")?");

  private final List<ClusterKey> keys;

  /** Created on first use: loading TLS would slow the start of a loopback cluster. */
  private final Map<Boolean, SslContext> tlsContexts = new ConcurrentHashMap<>();

  private ClusterKeys(ClusterKey... keys) {
    this.keys = List.of(keys);
  }

  public static ClusterKeys generate() {
    return new ClusterKeys(ClusterKey.generate(1));
  }

  public static ClusterKeys read(Path file) throws IOException {
    try {
      return parse(Files.readString(file, StandardCharsets.ISO_8859_1));
    } catch (IllegalArgumentException exception) {
      throw new IOException(
          file + " is not a cluster credentials file: " + exception.getMessage(), exception);
    }
  }

  static ClusterKeys parse(String pem) {
    Matcher matcher = FILE_FORMAT.matcher(pem);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a PEM private key followed by a certificate");
    }
    ClusterKey first = ClusterKey.parse(matcher.group(1), matcher.group(2));
    return matcher.group(3) == null
        ? new ClusterKeys(first)
        : new ClusterKeys(first, ClusterKey.parse(matcher.group(3), matcher.group(4)));
  }

  /** Returns the content of the file. It is secret. */
  public String toPem() {
    return keys.stream().map(ClusterKey::toPem).collect(Collectors.joining());
  }

  public List<String> listFingerprints() {
    return keys.stream().map(ClusterKey::computeFingerprint).toList();
  }

  /** Returns the step that {@link #advanceRotation} takes, from 1. */
  public int getNextRotationStep() {
    if (keys.size() == 1) {
      return 1;
    }
    return keys.getFirst().generation() < keys.getLast().generation() ? 2 : 3;
  }

  /**
   * Trusts a new key, then authenticates with it, then removes the old key. Nodes that are one step
   * apart accept each other.
   */
  public ClusterKeys advanceRotation() {
    ClusterKey first = keys.getFirst();
    return switch (getNextRotationStep()) {
      case 1 -> new ClusterKeys(first, ClusterKey.generate(first.generation() + 1));
      case 2 -> new ClusterKeys(keys.getLast(), first);
      default -> new ClusterKeys(first);
    };
  }

  byte[] computeHmac(List<byte[]> parts) {
    return keys.getFirst().computeHmac(parts);
  }

  /** Returns the fingerprint of the key that computed {@code hmac}, if it is one of these. */
  Optional<String> verifyHmac(byte[] hmac, List<byte[]> parts) {
    return findFingerprint(key -> MessageDigest.isEqual(hmac, key.computeHmac(parts)));
  }

  /** Returns the fingerprint of the key whose own certificate is {@code certificate}. */
  Optional<String> verifyCertificate(byte[] certificate) {
    return findFingerprint(key -> Arrays.equals(certificate, key.certificate()));
  }

  private Optional<String> findFingerprint(Predicate<ClusterKey> predicate) {
    return keys.stream().filter(predicate).findFirst().map(ClusterKey::computeFingerprint);
  }

  void prepareTls() {
    List.of(true, false).forEach(this::getTlsContext);
  }

  SslHandler createTlsHandler(boolean isClient) {
    return getTlsContext(isClient).newHandler(ByteBufAllocator.DEFAULT);
  }

  private SslContext getTlsContext(boolean isClient) {
    return tlsContexts.computeIfAbsent(isClient, this::createTlsContext);
  }

  private SslContext createTlsContext(boolean isClient) {
    String ownPem = keys.getFirst().toPem();
    SslContextBuilder builder =
        isClient
            ? SslContextBuilder.forClient().keyManager(openPem(ownPem), openPem(ownPem))
            : SslContextBuilder.forServer(openPem(ownPem), openPem(ownPem))
                .clientAuth(ClientAuth.REQUIRE);
    try {
      // A trusted certificate identifies the cluster, not a host name.
      return builder
          .trustManager(openPem(toPem()))
          .endpointIdentificationAlgorithm(null)
          .protocols("TLSv1.3")
          .build();
    } catch (SSLException exception) {
      throw new UncheckedIOException("Invalid cluster credentials", exception);
    }
  }

  private static InputStream openPem(String pem) {
    return new ByteArrayInputStream(pem.getBytes(UTF_8));
  }
}
