package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.TreeMap;

/** An HTTP connection on which a test controls every byte. */
final class RawConnection implements AutoCloseable {
  private final Socket socket;
  private final InputStream input;

  record Response(int status, Map<String, String> headers, String body) {
    /** Returns the status and, for an error, its S3 code. */
    String getOutcome() {
      return body.contains("<Code>")
          ? status + " " + body.replaceAll("(?s).*<Code>(.*)</Code>.*", "$1")
          : "" + status;
    }
  }

  RawConnection(InetSocketAddress address) throws IOException {
    this(new Socket(address.getAddress(), address.getPort()));
  }

  RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  RawConnection send(String text) throws IOException {
    return send(text.getBytes(ISO_8859_1));
  }

  RawConnection send(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  Response receiveHead() throws IOException {
    int status = Integer.parseInt(readLine().substring(9, 12));
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      headers.put(
          line.substring(0, line.indexOf(':')), line.substring(line.indexOf(':') + 1).trim());
    }
    return new Response(status, headers, "");
  }

  Response receive() throws IOException {
    Response head = receiveHead();
    byte[] body =
        head.status >= 400 && !head.headers.containsKey("content-length")
            ? input.readAllBytes()
            : input.readNBytes(Integer.parseInt(head.headers.getOrDefault("content-length", "0")));
    return new Response(head.status, head.headers, new String(body, ISO_8859_1));
  }

  /** Reads until the server closes or resets the connection, and returns the byte count. */
  long countRemainingBytes() throws IOException {
    long byteCount = 0;
    try {
      for (int length; (length = input.read(new byte[8192])) >= 0; ) {
        byteCount += length;
      }
    } catch (SocketException reset) {
      return byteCount;
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int character; (character = input.read()) != '\n'; line.append((char) character)) {
      if (character < 0) {
        throw new EOFException();
      }
    }
    return line.toString().trim();
  }
}
