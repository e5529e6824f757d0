package dev.tessera.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tessera.rpc.WireVersions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication. Each side sends a hello (magic number, range of wire
 * format versions, nonce), and then an HMAC of its role and both hellos. The role prevents
 * reflection. On success the handler fires {@link #COMPLETED} and removes itself.
 *
 * <p>Without TLS, the HMAC also covers both socket addresses. A relay needs two connections at the
 * same time, and one network namespace never gives them the same pair of addresses. It covers that
 * namespace too.
 */
final class Handshake extends ByteToMessageDecoder {
  static final Object COMPLETED = new Object();
  static final int MAGIC = 0x54535241;

  static final int HELLO_BYTES = 24;

  private static final int PROOF_BYTES = 32;
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ClusterCredentials credentials;
  private final ClusterKeys keys;
  private final WireVersions versions;
  private final boolean isClient;
  private final boolean usesTls;
  private final byte[] hello = new byte[HELLO_BYTES];
  private byte @Nullable [] peerHello;

  private boolean isStarted;
  private boolean isFinished;

  private Handshake(ClusterCredentials credentials, boolean isClient, boolean usesTls) {
    this.credentials = credentials;
    keys = credentials.getKeys();
    versions = credentials.getWireVersions();
    this.isClient = isClient;
    this.usesTls = usesTls;
    RANDOM.nextBytes(hello);
    // A range of one version has the bytes that release 0.1.0 reads as that version.
    ByteBuffer.wrap(hello)
        .putInt(MAGIC)
        .putShort((short) (versions.max() - versions.min()))
        .putShort((short) versions.min());
  }

  /** Adds TLS, if {@code peer} needs it, and the handshake to a channel that has read nothing. */
  static void install(
      Channel channel, InetSocketAddress peer, ClusterCredentials credentials, boolean isClient) {
    boolean usesTls = credentials.requiresTls(peer);
    SocketTuning.shortenRetransmissionTimeout(channel);
    if (peer.getAddress().isLoopbackAddress()) {
      SocketTuning.disablePacing(channel);
    }
    if (usesTls && !isClient) {
      channel.pipeline().addLast(new PlaintextDetector());
    }
    Handshake handshake = new Handshake(credentials, isClient, usesTls);
    if (usesTls) {
      channel.pipeline().addLast(handshake.keys.createTlsHandler(isClient));
    }
    channel.pipeline().addLast(handshake);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    sendHello(context);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendHello(context);
    context.fireChannelActive();
  }

  private void sendHello(ChannelHandlerContext context) {
    if (isStarted || !context.channel().isActive()) {
      return;
    }
    isStarted = true;
    context.writeAndFlush(Unpooled.wrappedBuffer(hello));
    Future<?> timeout =
        context
            .executor()
            .schedule(
                () -> {
                  if (!isFinished) {
                    isFinished = true;
                    context.fireExceptionCaught(
                        new IOException("no handshake within " + TIMEOUT_MILLIS + " ms"));
                  }
                },
                TIMEOUT_MILLIS,
                MILLISECONDS);
    context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws SSLPeerUnverifiedException, CertificateEncodingException {
    if (isFinished) {
      input.skipBytes(input.readableBytes());
    } else if (peerHello == null) {
      if (PlaintextDetector.isTlsRecord(input)) {
        rejectPeer(context, PeerRejectedException.TLS_MISMATCH);
      } else if (input.readableBytes() >= HELLO_BYTES) {
        receiveHello(context, ByteBufUtil.getBytes(input.readSlice(HELLO_BYTES)));
      }
    } else if (input.readableBytes() >= PROOF_BYTES) {
      byte[] proof = ByteBufUtil.getBytes(input.readSlice(PROOF_BYTES));
      Optional<String> proofKey =
          keys.verifyHmac(proof, buildTranscript(context.channel(), !isClient, peerHello, hello));
      // The holder of a certificate's key can relay the proof of another key.
      Optional<String> certificateKey =
          usesTls ? keys.verifyCertificate(getPeerCertificate(context)) : proofKey;
      if (proofKey.isPresent() && certificateKey.isPresent()) {
        completeHandshake(
            context,
            Set.copyOf(
                List.of(keys.listFingerprints().getFirst(), proofKey.get(), certificateKey.get())));
      } else {
        rejectPeer(
            context,
            PeerRejectedException.OTHER_CLUSTER
                + (usesTls
                    ? ""
                    : ", or a process relays the connection; a tunnel needs encrypt-loopback"));
      }
    }
  }

  private static byte[] getPeerCertificate(ChannelHandlerContext context)
      throws SSLPeerUnverifiedException, CertificateEncodingException {
    SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
    return session.getPeerCertificates()[0].getEncoded();
  }

  private void completeHandshake(ChannelHandlerContext context, Set<String> fingerprints) {
    if (credentials.registerChannel(context.channel(), isClient, fingerprints)) {
      isFinished = true;
      context.fireUserEventTriggered(COMPLETED);
      context.pipeline().remove(this);
    } else {
      rejectPeer(context, PeerRejectedException.REMOVED_KEY);
    }
  }

  private void receiveHello(ChannelHandlerContext context, byte[] received) {
    ByteBuffer fields = ByteBuffer.wrap(received);
    int magic = fields.getInt();
    int laterVersionCount = Short.toUnsignedInt(fields.getShort());
    int minVersion = Short.toUnsignedInt(fields.getShort());
    WireVersions peerVersions = new WireVersions(minVersion, minVersion + laterVersionCount);
    if (magic != MAGIC) {
      rejectPeer(
          context,
          "the peer does not speak Tessera's internal protocol; is this an S3 or metrics port?");
    } else if (!versions.overlaps(peerVersions)) {
      rejectPeer(
          context,
          "the peer has wire format %s, and this node has %s: upgrade %s as CHANGELOG.md describes"
              .formatted(
                  peerVersions,
                  versions,
                  peerVersions.max() < versions.min() ? "the peer" : "this node"));
    } else {
      peerHello = received;

      context.writeAndFlush(
          Unpooled.wrappedBuffer(
              keys.computeHmac(buildTranscript(context.channel(), isClient, hello, received))));
    }
  }

  private List<byte[]> buildTranscript(
      Channel channel, boolean isClientProof, byte[] senderHello, byte[] receiverHello) {
    String local = Addresses.format((InetSocketAddress) channel.localAddress());
    String remote = Addresses.format((InetSocketAddress) channel.remoteAddress());
    String endpoints = isClient ? local + " " + remote : remote + " " + local;

    return List.of(
        (isClientProof ? "client" : "server").getBytes(UTF_8),
        senderHello,
        receiverHello,
        (usesTls ? "" : endpoints + " " + credentials.getNetworkNamespace()).getBytes(UTF_8));
  }

  private void rejectPeer(ChannelHandlerContext context, String reason) {
    isFinished = true;
    context.fireExceptionCaught(new PeerRejectedException(reason));
  }
}
