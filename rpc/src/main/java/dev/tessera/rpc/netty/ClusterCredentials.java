package dev.tessera.rpc.netty;

import dev.tessera.rpc.WireVersions;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * What a process presents and accepts in a handshake. The keys authenticate every connection by
 * HMAC, and run mutual TLS on connections that leave the machine. A connection lasts only while
 * every key that its handshake used is among the keys. Thread-safe.
 */
public final class ClusterCredentials {
  private final boolean encryptsLoopback;
  private final AuthenticatedChannels channels = new AuthenticatedChannels();
  private volatile ClusterKeys keys;
  private volatile WireVersions wireVersions = WireVersions.SUPPORTED;
  private volatile boolean preparesTls;
  private volatile String networkNamespace = readNetworkNamespace();

  private ClusterCredentials(ClusterKeys keys, boolean encryptsLoopback) {
    this.keys = keys;
    this.encryptsLoopback = encryptsLoopback;
  }

  public static ClusterCredentials read(Path file) throws IOException {
    return new ClusterCredentials(ClusterKeys.read(file), false);
  }

  /** Generates a new key and certificate, in memory. */
  public static ClusterCredentials generate() {
    return new ClusterCredentials(ClusterKeys.generate(), false);
  }

  /** Returns a copy that uses TLS on loopback too. Both ends must agree on this. */
  public ClusterCredentials withLoopbackEncryption() {
    return new ClusterCredentials(keys, true);
  }

  public ClusterKeys getKeys() {
    return keys;
  }

  /**
   * Closes the connections that used a key outside {@code newKeys}. Blocks for that, and while it
   * creates the TLS contexts, so that no event loop waits for them.
   */
  public void setKeys(ClusterKeys newKeys) {
    if (preparesTls) {
      newKeys.prepareTls();
    }
    keys = newKeys;
    channels.closeUntrusted(newKeys.listFingerprints());
  }

  /**
   * Starts to replace some of the outgoing connections that used another key than the first,
   * without failing a call. Returns how many of those are still open.
   */
  public int replaceOutdatedConnections() {
    return channels.replaceOutgoing(keys.listFingerprints().getFirst());
  }

  /** Returns false if one of the keys has been removed since the handshake began. */
  boolean registerChannel(Channel channel, boolean isClient, Set<String> fingerprints) {
    // In this order, either this check or a concurrent setKeys rejects the channel.
    channels.addChannel(channel, isClient, fingerprints);
    return keys.listFingerprints().containsAll(fingerprints);
  }

  String getNetworkNamespace() {
    return networkNamespace;
  }

  /** Lets a test act as a process of another namespace. */
  void setNetworkNamespace(String name) {
    networkNamespace = name;
  }

  /** Returns a name that no other namespace of any machine has. */
  private static String readNetworkNamespace() {
    try {
      // Files.readString would read one byte first, after which a sysctl file reports its end.
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
          + " "
          + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  WireVersions getWireVersions() {
    return wireVersions;
  }

  /** Rejects peers that support none of {@code versions}. */
  public void setWireVersions(WireVersions versions) {
    wireVersions = versions;
  }

  /**
   * Loads TLS now if a node at {@code address} will need it, so that no event loop waits for that.
   */
  public void prepareTls(InetSocketAddress address) {
    if (requiresTls(address)) {
      preparesTls = true;
      keys.prepareTls();
    }
  }

  boolean requiresTls(InetSocketAddress peer) {
    return encryptsLoopback || !peer.getAddress().isLoopbackAddress();
  }
}
