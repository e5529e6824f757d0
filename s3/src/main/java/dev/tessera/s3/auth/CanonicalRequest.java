package dev.tessera.s3.auth;

import dev.tessera.s3.ByteBuilder;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.RequestHeaders;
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
      ByteBuilder text,
      S3Request request,
      String path,
      Comparator<QueryParameter> queryOrder,
      SignedHeaders signedHeaders,
      AsciiString payloadHash) {
    text.append(request.method().asciiName()).append('\n').append(path).append('\n');
    if (!request.query().isEmpty()) {
      appendQuery(text, request.query(), queryOrder);
    }
    text.append('\n');
    RequestHeaders headers = request.headers();
    for (AsciiString name : signedHeaders.names()) {
      text.append(name).append(':');
      int index = headers.findIndex(name, 0);
      while (index >= 0) {
        appendValue(text, headers.getValueView(index));
        index = headers.findIndex(name, index + 1);
        if (index >= 0) {
          text.append(',');
        }
      }
      text.append('\n');
    }
    text.append('\n').append(signedHeaders.text()).append('\n').append(payloadHash);
  }

  private static void appendQuery(
      ByteBuilder text, List<QueryParameter> query, Comparator<QueryParameter> order) {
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

  static boolean hasCollapsibleWhitespace(AsciiString value) {
    byte[] bytes = value.array();
    int end = value.arrayOffset() + value.length();
    for (int index = value.arrayOffset(); index < end; index++) {
      if (bytes[index] == '\t'
          || (bytes[index] == ' ' && index + 1 < end && bytes[index + 1] == ' ')) {
        return true;
      }
    }
    return false;
  }

  /** Collapses each run of whitespace. The HTTP decoder has already trimmed the value. */
  private static void appendValue(ByteBuilder text, AsciiString value) {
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
