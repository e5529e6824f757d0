package dev.tessera.loadtest;

import com.sun.net.httpserver.HttpExchange;
import dev.tessera.loadtest.FakeS3.Reply;
import dev.tessera.loadtest.FakeS3.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** The versions of a {@link FakeS3}, with one optional defect. Its owner synchronizes the calls. */
final class FakeVersions {
  enum Defect {
    NONE,
    WRITE_WITHOUT_ID,
    READ_WITHOUT_ID,
    READ_WITH_PREVIOUS_ID,
    VERSION_NOT_FOUND,
    VERSION_WITH_OTHER_ID,
    VERSION_WITH_CORRUPT_BODY,
    REMOVAL_WITHOUT_ID,
    REMOVED_VERSION_READABLE,
    REMOVED_VERSION_LISTED,
    LIST_OMISSION,
    LIST_DUPLICATE,
    LIST_WRONG_END_TAG,
    LIST_OLDEST_FIRST,
    LIST_WRONG_LATEST,
    LIST_WRONG_SIZE,
    LIST_MARKER_AS_VERSION,
    LIST_FOREIGN_KEY,
    LIST_WRONG_NEXT_MARKER,
    WRITE_APPLIED_TWICE
  }

  /** {@code value} is null for a delete marker. */
  private static final class Version {
    final String key;
    final int sequence;
    final Stored value;
    boolean isRemoved;

    Version(String key, int sequence, Stored value) {
      this.key = key;
      this.sequence = sequence;
      this.value = value;
    }
  }

  private static final int DEFECT_PERCENT = 50;

  private final Random random = new Random(1);

  /** The index of a version is its ID. */
  private final NavigableMap<String, List<Version>> versionsByKey = new TreeMap<>();

  volatile Defect defect = Defect.NONE;

  void addVersion(String key, Stored value) {
    List<Version> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    for (int count = shouldInject(Defect.WRITE_APPLIED_TWICE) ? 2 : 1; count > 0; count--) {
      versions.add(new Version(key, versions.size(), value));
    }
  }

  /** Loses one noncurrent version. */
  void loseVersion() {
    versionsByKey.values().stream()
            .flatMap(versions -> versions.stream().limit(versions.size() - 1))
            .filter(version -> !version.isRemoved)
            .findFirst()
            .orElseThrow()
            .isRemoved =
        true;
  }

  long countVersions() {
    return versionsByKey.values().stream()
        .flatMap(List::stream)
        .filter(version -> !version.isRemoved)
        .count();
  }

  /** Names the latest version of {@code key} in the response to a request without an ID. */
  void setLatestHeaders(HttpExchange exchange, String key) {
    List<Version> versions = versionsByKey.getOrDefault(key, List.of());
    boolean isWrite = exchange.getRequestMethod().matches("PUT|DELETE");
    if (!versions.isEmpty()
        && !shouldInject(isWrite ? Defect.WRITE_WITHOUT_ID : Defect.READ_WITHOUT_ID)) {
      int offset = !isWrite && shouldInject(Defect.READ_WITH_PREVIOUS_ID) ? 1 : 0;
      setHeaders(exchange, versions.getLast(), offset);
    }
  }

  Reply executeOnVersion(HttpExchange exchange, String key, String id) {
    Version version = versionsByKey.get(key).get(Integer.parseInt(id));
    if (exchange.getRequestMethod().equals("DELETE")) {
      if (!shouldInject(Defect.REMOVAL_WITHOUT_ID)) {
        setHeaders(exchange, version, 0);
      }
      version.isRemoved = true;
      return Reply.of(204, "");
    }
    if (version.isRemoved
        ? !shouldInject(Defect.REMOVED_VERSION_READABLE)
        : shouldInject(Defect.VERSION_NOT_FOUND)) {
      return Reply.of(404, "<Error><Code>NoSuchVersion</Code></Error>");
    }
    setHeaders(exchange, version, shouldInject(Defect.VERSION_WITH_OTHER_ID) ? 1 : 0);
    if (version.value == null) {
      return Reply.of(405, "<Error><Code>MethodNotAllowed</Code></Error>");
    }
    byte[] body = version.value.body().clone();
    if (shouldInject(Defect.VERSION_WITH_CORRUPT_BODY)) {
      body[0] ^= 1;
    }
    return new Reply(200, version.value.etag(), body);
  }

  Reply listVersions(Map<String, String> query) {
    String prefix = query.get("prefix");
    String keyMarker = query.getOrDefault("key-marker", prefix);
    int sequenceLimit = Integer.parseInt(query.getOrDefault("version-id-marker", "0"));
    int maxKeys = Integer.parseInt(query.get("max-keys"));
    boolean isOldestFirst = shouldInject(Defect.LIST_OLDEST_FIRST);
    List<Version> page =
        versionsByKey.tailMap(keyMarker, true).entrySet().stream()
            .takeWhile(entry -> entry.getKey().startsWith(prefix))
            .flatMap(
                entry -> (isOldestFirst ? entry.getValue() : entry.getValue().reversed()).stream())
            .filter(version -> !version.key.equals(keyMarker) || version.sequence < sequenceLimit)
            .filter(version -> !version.isRemoved || defect == Defect.REMOVED_VERSION_LISTED)
            .limit(maxKeys + 1)
            .toList();
    StringBuilder xml =
        new StringBuilder("<IsTruncated>" + (page.size() > maxKeys) + "</IsTruncated>");
    if (page.size() > maxKeys) {
      int nextIndex = shouldInject(Defect.LIST_WRONG_NEXT_MARKER) ? maxKeys : maxKeys - 1;
      xml.append("<NextVersionIdMarker>" + page.get(nextIndex).sequence + "</NextVersionIdMarker>");
      page = page.subList(0, maxKeys);
    }
    for (Version version : page) {
      xml.repeat(
          formatEntry(version),
          shouldInject(Defect.LIST_OMISSION) ? 0 : shouldInject(Defect.LIST_DUPLICATE) ? 2 : 1);
    }
    return Reply.of(
        200,
        "<ListVersionsResult>"
            + xml
            + (shouldInject(Defect.LIST_WRONG_END_TAG)
                ? "</ListBucketResult>"
                : "</ListVersionsResult>"));
  }

  private String formatEntry(Version version) {
    boolean isLatest = version.sequence == versionsByKey.get(version.key).size() - 1;
    String fields =
        "<Key>%s</Key><VersionId>%d</VersionId><IsLatest>%s</IsLatest>"
            .formatted(
                shouldInject(Defect.LIST_FOREIGN_KEY) ? "foreign" : version.key,
                version.sequence,
                isLatest != shouldInject(Defect.LIST_WRONG_LATEST));
    if (version.value == null) {
      return shouldInject(Defect.LIST_MARKER_AS_VERSION)
          ? "<Version>" + fields + "</Version>"
          : "<DeleteMarker>" + fields + "</DeleteMarker>";
    }
    int size = version.value.body().length + (shouldInject(Defect.LIST_WRONG_SIZE) ? 1 : 0);
    return "<Version>%s<ETag>%s</ETag><Size>%d</Size></Version>"
        .formatted(fields, version.value.etag(), size);
  }

  private static void setHeaders(HttpExchange exchange, Version version, int sequenceOffset) {
    exchange
        .getResponseHeaders()
        .set("x-amz-version-id", Integer.toString(version.sequence - sequenceOffset));
    if (version.value == null) {
      exchange.getResponseHeaders().set("x-amz-delete-marker", "true");
    }
  }

  private boolean shouldInject(Defect candidate) {
    return defect == candidate && random.nextInt(100) < DEFECT_PERCENT;
  }
}
