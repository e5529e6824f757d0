package dev.tessera.rpc.netty;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Forwards loopback connections to one server, and can discard the traffic of those that exist. */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> discardedSockets = ConcurrentHashMap.newKeySet();
  private final Queue<String> traffic = new ConcurrentLinkedQueue<>();

  TcpProxy(String target) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(Addresses.resolve(target)));
  }

  String getAddress() {
    return Addresses.format((InetSocketAddress) listener.getLocalSocketAddress());
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  String getTraffic() {
    return String.join("", traffic);
  }

  void discardTrafficOfOpenConnections() {
    discardedSockets.addAll(sockets);
  }

  private void acceptConnections(InetSocketAddress target) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.getAddress(), target.getPort());
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> forwardBytes(client, server));
        Thread.startVirtualThread(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[8192];
    try (destination) {
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        if (!discardedSockets.contains(source)) {
          traffic.add(new String(buffer, 0, count, StandardCharsets.ISO_8859_1));
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One side closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
