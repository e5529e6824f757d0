package dev.tessera.s3.auth;

import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Request;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Builds the canonical request of Signature Version 4, with one character per byte. */
final class CanonicalRequest {
  /** MinIO's Go client keeps the values of a repeated parameter in the order of the URL. */
  static final Comparator<QueryParameter> NAME_ORDER = Comparator.comparing(QueryParameter::name);

  static final Comparator<QueryParameter> STANDARD_ORDER =
      NAME_ORDER.thenComparing(QueryParameter::value);

  private CanonicalRequest() {}

  static void append(
      StringBuilder text,
      S3Request request,
      String path,
      Comparator<QueryParameter> queryOrder,
      SignedHeaders signedHeaders,
      String payloadHash) {
    text.append(request.method().name()).append('\n').append(path).append('\n');
    if (!request.query().isEmpty()) {
      appendQuery(text, request.query(), queryOrder);
    }
    text.append('\n');
    for (AsciiString name : signedHeaders.names()) {
      text.append(name.toString()).append(':');
      for (var values = request.headers().valueStringIterator(name); values.hasNext(); ) {
        String value = values.next();
        if (values.hasNext()) {
          // The iterator does not keep the received order of a repeated header.
          appendValues(text, request.headers().getAll(name));
          break;
        }
        appendValue(text, value);
      }
      text.append('\n');
    }
    text.append('\n').append(signedHeaders.text()).append('\n').append(payloadHash);
  }

  private static void appendQuery(
      StringBuilder text, List<QueryParameter> query, Comparator<QueryParameter> order) {
    List<QueryParameter> encoded = new ArrayList<>(query.size());
    for (QueryParameter parameter : query) {
      if (!parameter.name().equals(SignatureVerifier.SIGNATURE_PARAMETER)) {
        encoded.add(
            new QueryParameter(
                PercentEncoding.encodeQueryComponent(parameter.name()),
                PercentEncoding.encodeQueryComponent(parameter.value())));
      }
    }
    encoded.sort(order);
    String separator = "";
    for (QueryParameter parameter : encoded) {
      text.append(separator).append(parameter.name()).append('=').append(parameter.value());
      separator = "&";
    }
  }

  private static void appendValues(StringBuilder text, List<String> values) {
    String separator = "";
    for (String value : values) {
      appendValue(text.append(separator), value);
      separator = ",";
    }
  }

  static boolean hasCollapsibleWhitespace(String value) {
    return value.contains("  ") || value.indexOf('\t') >= 0;
  }

  /** Collapses each run of whitespace. The HTTP decoder has already trimmed the value. */
  private static void appendValue(StringBuilder text, String value) {
    if (!hasCollapsibleWhitespace(value)) {
      text.append(value);
      return;
    }
    boolean afterSpace = false;
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      boolean space = character == ' ' || character == '\t';
      if (!space || !afterSpace) {
        text.append(space ? ' ' : character);
      }
      afterSpace = space;
    }
  }
}
