package dev.tessera.loadtest.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.loadtest.check.Anomaly;
import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.client.HttpResponse;
import dev.tessera.loadtest.client.Payload;
import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.ContentComparator;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The steps that transfer one large object as the AWS CLI does: in parallel parts of 8 MiB. */
public final class MultipartObject {
  private static final int PART_BYTES = 8 * 1024 * 1024;

  /** S3 allows 10,000 parts. */
  public static final long MAX_BYTES = 10_000L * PART_BYTES;

  private final String name;
  private final Content content;
  private final Findings findings;
  private final AtomicReferenceArray<String> partEtags;
  private volatile String uploadQuery = "";

  public MultipartObject(String name, Content content, Findings findings) {
    this.name = name;
    this.content = content;
    this.findings = findings;
    this.partEtags = new AtomicReferenceArray<>((int) Math.ceilDiv(content.size(), PART_BYTES));
  }

  public Request createStart() {
    return new PlainRequest(
        HttpRequest.of("POST", name, "uploads="),
        response -> {
          uploadQuery = "uploadId=" + HttpRequest.encodeQueryValue(response.getElement("UploadId"));
          return response.getStatus() == 200;
        });
  }

  public RequestSource createUploads() {
    return new FiniteSource(partEtags.length(), PartUpload::new);
  }

  public Request createCompletion() {
    String body =
        IntStream.range(0, partEtags.length())
            .mapToObj(index ->
                "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
                    .formatted(index + 1, partEtags.get(index)))
            .collect(
                Collectors.joining("", "<CompleteMultipartUpload>", "</CompleteMultipartUpload>"));
    return new PlainRequest(
        new HttpRequest("POST", name, uploadQuery, "", Payload.of(body.getBytes(UTF_8))),
        response -> response.getStatus() == 200 && !response.getBody().contains("<Error>"));
  }

  public RequestSource createDownloads() {
    return new FiniteSource(
        partEtags.length(), index -> new RangeDownload(getOffset(index), getLength(index)));
  }

  public Request createDownload(long offset, int length) {
    return new RangeDownload(offset, length);
  }

  /** Copies the object onto its own key, as a client does to change its metadata. */
  public Request createSelfCopy() {
    return new PlainRequest(
        HttpRequest.ofCopy(name, name),
        response -> response.getStatus() == 200 && !response.getBody().contains("<Error>"));
  }

  public Request createDelete() {
    return new PlainRequest(
        HttpRequest.of("DELETE", name, ""), response -> response.getStatus() == 204);
  }

  private static long getOffset(int partIndex) {
    return (long) partIndex * PART_BYTES;
  }

  private int getLength(int partIndex) {
    return (int) Math.min(PART_BYTES, content.size() - getOffset(partIndex));
  }

  private abstract class RangeRequest implements Request {
    final long offset;
    final int length;

    RangeRequest(long offset, int length) {
      this.offset = offset;
      this.length = length;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public long getByteCount() {
      return length;
    }
  }

  private final class PartUpload extends RangeRequest {
    private final int index;

    PartUpload(int index) {
      super(getOffset(index), getLength(index));
      this.index = index;
    }

    @Override
    public HttpRequest createRequest() {
      return new HttpRequest(
          "PUT",
          name,
          "partNumber=" + (index + 1) + "&" + uploadQuery,
          "",
          Payload.of(content.generate(offset, length)));
    }

    @Override
    public boolean onResponse(HttpResponse response) {
      partEtags.set(index, response.getEtag());
      return response.getStatus() == 200;
    }

    @Override
    public Operation getOperation() {
      return Operation.UPLOAD_PART;
    }
  }

  private final class RangeDownload extends RangeRequest {
    private @Nullable ContentComparator comparator;

    RangeDownload(long offset, int length) {
      super(offset, length);
    }

    @Override
    public HttpRequest createRequest() {
      return new HttpRequest(
          "GET",
          name,
          "",
          "Range: bytes=" + offset + "-" + (offset + length - 1) + "\r\n",
          Payload.EMPTY);
    }

    @Override
    public @Nullable Consumer<ByteBuffer> openBody(HttpResponse response) {
      comparator =
          response.getStatus() / 100 == 2 ? new ContentComparator(content, offset, length) : null;
      return comparator;
    }

    @Override
    public boolean onResponse(HttpResponse response) {
      if (response.getStatus() == 404) {
        findings.add(Anomaly.LOST_WRITE, name, "GET found no object after CompleteMultipartUpload");
      } else if (comparator != null && !comparator.isEqual()) {
        findings.add(
            Anomaly.CORRUPT_CONTENT,
            name,
            "GET of %d bytes at offset %d returned other bytes".formatted(length, offset));
      }
      return comparator != null || response.getStatus() == 404;
    }

    @Override
    public Operation getOperation() {
      return Operation.GET;
    }
  }
}
