package dev.tessera.s3;

import java.util.ArrayList;
import java.util.List;

/** A decoded query parameter. A missing value is empty. */
public record QueryParameter(String name, String value) {
  private static final int MAX_COUNT = 256;

  /** Parses {@code a=1&b}, keeping the order and repeated names. */
  public static List<QueryParameter> parseAll(String query) {
    List<QueryParameter> parameters = new ArrayList<>();
    String[] pairs = query.split("&", MAX_COUNT + 1);
    if (pairs.length > MAX_COUNT) {
      throw S3Error.INVALID_URI.withMessage("A query has at most " + MAX_COUNT + " parameters.");
    }
    for (String pair : pairs) {
      if (!pair.isEmpty()) {
        int equals = pair.indexOf('=');
        parameters.add(
            new QueryParameter(
                PercentEncoding.decodeQueryComponent(equals < 0 ? pair : pair.substring(0, equals)),
                equals < 0
                    ? ""
                    : PercentEncoding.decodeQueryComponent(pair.substring(equals + 1))));
      }
    }
    return parameters;
  }
}
