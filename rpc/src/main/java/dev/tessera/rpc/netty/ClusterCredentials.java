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
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;

/**
 * The private key and self-signed certificate that all nodes of one cluster share, as one PEM file.
 * The key authenticates every connection by HMAC; with the certificate, it also runs mutual TLS on
 * connections that leave the machine.
 */
public final class ClusterCredentials {
  private static final String HMAC_ALGORITHM = "HmacSHA256";
  private static final Pattern PEM_FORMAT =
      Pattern.compile(
          "-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]{64,})-----END PRIVATE KEY-----\\s+"
              + "-----BEGIN CERTIFICATE-----[A-Za-z0-9+/=\\s]+-----END CERTIFICATE-----\\s*");

  private final String pem;
  private final SecretKeySpec secret;
  private final boolean encryptsLoopback;

  /** Created on first use: loading TLS would slow the start of a loopback cluster. */
  private final Map<Boolean, SslContext> tlsContexts = new ConcurrentHashMap<>();

  private ClusterCredentials(String pem, boolean encryptsLoopback) {
    Matcher matcher = PEM_FORMAT.matcher(pem);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected a PEM private key followed by a certificate");
    }
    this.pem = pem;
    this.secret =
        new SecretKeySpec(Base64.getMimeDecoder().decode(matcher.group(1)), HMAC_ALGORITHM);
    this.encryptsLoopback = encryptsLoopback;
  }

  public static ClusterCredentials read(Path file) throws IOException {
    try {
      return new ClusterCredentials(Files.readString(file, StandardCharsets.ISO_8859_1), false);
    } catch (IllegalArgumentException exception) {
      throw new IOException(
          file + " is not a cluster credentials file: " + exception.getMessage(), exception);
    }
  }

  /** Generates a new key and certificate, in memory. */
  public static ClusterCredentials generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keys = generator.generateKeyPair();
      byte[] certificate =
          SelfSignedCertificate.encodeCertificate(keys, new X500Principal("CN=tessera-cluster"));
      return new ClusterCredentials(
          formatPem("PRIVATE KEY", keys.getPrivate().getEncoded())
              + formatPem("CERTIFICATE", certificate),
          false);
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("Every JDK provides ECDSA on secp256r1", exception);
    }
  }

  private static String formatPem(String label, byte[] content) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }

  /** Returns the content of the credentials file. It is secret. */
  public String toPem() {
    return pem;
  }

  /** Returns credentials that use TLS on loopback too. Both ends must agree on this. */
  public ClusterCredentials withLoopbackEncryption() {
    return new ClusterCredentials(pem, true);
  }

  byte[] computeHmac(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(HMAC_ALGORITHM);
      mac.init(secret);
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("Every JDK provides " + HMAC_ALGORITHM, exception);
    }
  }

  /**
   * Loads TLS now if a node at {@code address} will need it, so that no event loop waits for that.
   */
  public void prepareTls(InetSocketAddress address) {
    if (requiresTls(address)) {
      List.of(true, false)
          .forEach(isClient -> tlsContexts.computeIfAbsent(isClient, this::createTlsContext));
    }
  }

  boolean requiresTls(InetSocketAddress peer) {
    return encryptsLoopback || !peer.getAddress().isLoopbackAddress();
  }

  SslHandler createTlsHandler(boolean isClient) {
    return tlsContexts
        .computeIfAbsent(isClient, this::createTlsContext)
        .newHandler(ByteBufAllocator.DEFAULT);
  }

  private SslContext createTlsContext(boolean isClient) {
    SslContextBuilder builder =
        isClient
            ? SslContextBuilder.forClient().keyManager(openPem(), openPem())
            : SslContextBuilder.forServer(openPem(), openPem()).clientAuth(ClientAuth.REQUIRE);
    try {
      // The one trusted certificate identifies the cluster, not a host name.
      return builder
          .trustManager(openPem())
          .endpointIdentificationAlgorithm(null)
          .protocols("TLSv1.3")
          .build();
    } catch (SSLException exception) {
      throw new UncheckedIOException("Invalid cluster credentials", exception);
    }
  }

  private InputStream openPem() {
    return new ByteArrayInputStream(pem.getBytes(UTF_8));
  }
}
