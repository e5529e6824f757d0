package dev.tessera.protocol.cluster;

import dev.tessera.rpc.WireVersions;
import java.util.List;

/** The keys that encrypt TLS session tickets, the newest first. They are never stored. */
public record TicketKeys(List<Key> keys) {
  /** The wire format version from which coordinators serve these. */
  public static final int WIRE_VERSION = WireVersions.VERSION_4;

  /** A random {@code secret}, which its receiver must forget after {@code remainingMillis}. */
  public record Key(byte[] secret, long remainingMillis) {}
}
