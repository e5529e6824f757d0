package dev.tessera.loadtest.client;

import java.util.stream.IntStream;

/**
 * The parts of a response that the checks need. Its body is valid until the thread parses another.
 */
public final class HttpResponse {
  private static final String[] SUCCESS_DESCRIPTIONS =
      IntStream.range(0, 400).mapToObj(Integer::toString).toArray(String[]::new);

  final int status;
  long contentLength = -1;
  String etag = "";
  String versionId = "";
  boolean isDeleteMarker;
  ByteText body = ByteText.EMPTY;
  boolean isChunked;
  boolean closesConnection;

  HttpResponse(int status) {
    this.status = status;
  }

  /** Returns a response that another HTTP client has received. See the getters for the formats. */
  public static HttpResponse of(int status, long contentLength, String etag, String body) {
    HttpResponse response = new HttpResponse(status);
    response.contentLength = contentLength;
    response.etag = etag;
    response.body = ByteText.of(body);
    return response;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the Content-Length header, or -1. */
  public long getContentLength() {
    return contentLength;
  }

  /** Returns the ETag header, or an empty string. */
  public String getEtag() {
    return etag;
  }

  /** Returns the x-amz-version-id header, or an empty string. */
  public String getVersionId() {
    return versionId;
  }

  public boolean isDeleteMarker() {
    return isDeleteMarker;
  }

  /** Returns the status and the headers that name a version. */
  public String describeVersion() {
    return "%d with x-amz-version-id='%s' and x-amz-delete-marker=%s"
        .formatted(status, versionId, isDeleteMarker);
  }

  /** Returns the body as ISO 8859-1 text; empty if a consumer received the body. */
  public String getBody() {
    return body.toString();
  }

  /** Like {@link #getBody}, without a copy. */
  public ByteText getBodyView() {
    return body;
  }

  /** Returns the text of the body's first XML element with this name, or an empty string. */
  public String getElement(String name) {
    int start = body.findTagEnd("<" + name + ">", 0, body.length());
    int end = start < 0 ? body.length() : body.findTagStart(start);
    return end == body.length() ? "" : body.subSequence(start, end);
  }

  /** Returns the status and the S3 error code, such as {@code 503 SlowDown}. */
  public String describe() {
    return status < SUCCESS_DESCRIPTIONS.length
        ? SUCCESS_DESCRIPTIONS[status]
        : (status + " " + getElement("Code")).strip();
  }
}
