package dev.tessera.s3.server;

import dev.tessera.s3.RequestHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Locale;

/**
 * Recognizes the requests that Perl's LWP may have sent. An application can choose their headers,
 * but LWP fixes their order, and the case of {@code Host}. Nearly every other client differs in one
 * of these.
 */
final class LwpRequests {
  private static final int UNRANKED = -1;

  private LwpRequests() {}

  /**
   * Returns whether {@code headers} are those of LWP, or of a client that closes its connection.
   */
  static boolean isFromLwp(RequestHeaders headers) {
    // The first two also pass through a proxy that changes the order or the case.
    return headers.get(HttpHeaderNames.USER_AGENT, "").contains("libwww-perl")
        || headers.get(HttpHeaderNames.TE, "").contains("deflate")
        || (headers.containsToken(HttpHeaderNames.CONNECTION, "close") && hasLwpOrder(headers));
  }

  /** LWP sends {@code Keep-Alive} in the first request of a persistent connection, and no other. */
  static boolean startsLwpConnection(RequestHeaders headers) {
    return headers.containsToken("keep-alive", "300") && hasLwpOrder(headers);
  }

  private static boolean hasLwpOrder(RequestHeaders headers) {
    int previousRank = 0;
    for (int index = 0; index < headers.size(); index++) {
      String name = headers.getName(index).toString();
      if (name.equalsIgnoreCase("Host") && !name.equals("Host")) {
        return false;
      }
      int rank = getRank(name.toLowerCase(Locale.ROOT));
      if (rank != UNRANKED && rank < previousRank) {
        return false;
      }
      previousRank = Math.max(previousRank, rank);
    }
    return true;
  }

  /** Follows {@code HTTP::Headers}, after {@code Net::HTTP} has moved {@code Connection} ahead. */
  private static int getRank(String name) {
    return switch (name) {
      case "connection" -> 0;
      case "accept", "accept-encoding" -> 1;
      case "authorization" -> 2;
      case "host" -> 3;
      case "user-agent" -> 4;
      case "content-length", "content-type" -> 5;
      default -> name.contains("amz-") ? 5 : UNRANKED;
    };
  }
}
