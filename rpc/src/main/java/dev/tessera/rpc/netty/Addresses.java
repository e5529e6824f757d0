package dev.tessera.rpc.netty;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;

/** Parses and formats {@code host:port} addresses. An IPv6 host is in square brackets. */
public final class Addresses {
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Returns the unresolved address, or throws {@link IllegalArgumentException}. */
  public static InetSocketAddress parse(String address) {
    URI uri;
    try {
      uri = URI.create("//" + address);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("'" + address + "' is not host:port", exception);
    }
    // URI.getHost rejects underscores, which container host names may contain.
    int colonIndex = address.lastIndexOf(':');
    String port = address.substring(colonIndex + 1);
    if (!address.equals(uri.getRawAuthority())
        || colonIndex < 1
        || !port.matches("\\d{1,5}")
        || Integer.parseInt(port) > MAX_PORT) {
      throw new IllegalArgumentException("'" + address + "' is not host:port");
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, colonIndex), Integer.parseInt(port));
  }

  /** Parses {@code address} and looks its host up. Blocks unless the host is an IP address. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress parsed = parse(address);
    try {
      return new InetSocketAddress(InetAddress.getByName(parsed.getHostString()), parsed.getPort());
    } catch (UnknownHostException exception) {
      throw new UncheckedIOException("Cannot resolve the host of " + address, exception);
    }
  }

  public static String format(InetSocketAddress address) {
    return NetUtil.toSocketAddressString(address);
  }

  static boolean hasLiteralHost(String address) {
    String host = parse(address).getHostString();
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }
}
