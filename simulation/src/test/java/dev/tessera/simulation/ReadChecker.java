package dev.tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.metadata.VersionEntry;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks each read against the committed versions of the keys that it covers. */
final class ReadChecker {
  private final Simulator simulator;
  private final Map<ObjectKey, VersionHistory> objects = new TreeMap<>();
  private final Map<ObjectKey, Map<String, VersionHistory>> uploads = new TreeMap<>();

  private final Map<ObjectKey, VersionHistory> versionLists = new TreeMap<>();

  /** Reads that started before this time are not checked, because a witness table was corrupt. */
  private long firstCheckedTime;

  ReadChecker(Simulator simulator) {
    this.simulator = simulator;
    for (ObjectKey key : KeySpace.KEYS) {
      objects.put(key, new VersionHistory(simulator, "key=" + key));
      uploads.put(key, new TreeMap<>());
      versionLists.put(key, new VersionHistory(simulator, "the versions of key=" + key));
    }
  }

  static String describeObject(ObjectRecord object) {
    return object == null || object.isDeleteMarker()
        ? VersionHistory.ABSENT
        : object.summary().etag() + " " + object.tags() + " " + object.content().blobs();
  }

  static String describeVersions(List<VersionModel.Version> versions) {
    return joinVersions(
        versions.stream()
            .map(version ->
                describeVersion(
                    version.id(),
                    version.object() == null ? "" : version.object().summary().etag())));
  }

  private static String describeVersion(VersionId id, String etag) {
    return "<" + id.format() + "=" + etag + ">";
  }

  private static String joinVersions(Stream<String> descriptions) {
    return descriptions.reduce(String::concat).orElse(VersionHistory.ABSENT);
  }

  static String describeParts(Collection<PartRecord> parts) {
    return parts.stream().map(part -> part.summary().etag()).toList().toString();
  }

  VersionHistory getObjectHistory(ObjectKey key) {
    return objects.get(key);
  }

  VersionHistory getVersionListHistory(ObjectKey key) {
    return versionLists.get(key);
  }

  VersionHistory getUploadHistory(ObjectKey key, String uploadId) {
    return uploads
        .get(key)
        .computeIfAbsent(uploadId, _ -> new VersionHistory(simulator, "uploadId=" + uploadId));
  }

  void setFirstCheckedTime(long time) {
    firstCheckedTime = time;
  }

  boolean isChecked(long startTime) {
    return startTime >= firstCheckedTime;
  }

  void checkObject(long startTime, ObjectKey key, Optional<ObjectRecord> object) {
    String value = describeObject(object.orElse(null));
    objects.get(key).checkRead(startTime, value, value::equals);
  }

  void checkVersion(long startTime, ObjectKey key, VersionId id, Optional<ObjectRecord> version) {
    String found = version.map(object -> describeVersion(id, object.summary().etag())).orElse(null);
    versionLists
        .get(key)
        .checkRead(
            startTime,
            String.valueOf(found),
            value ->
                found == null ? !value.contains("<" + id.format() + "=") : value.contains(found));
  }

  /** Checks a complete listing of the versions under {@code prefix}. */
  void checkVersions(long startTime, ObjectKey prefix, List<VersionEntry> entries) {
    List<VersionEntry> expectedEntries = new ArrayList<>();
    versionLists.forEach((key, history) -> {
      if (KeyRange.ofPrefix(prefix).contains(key)) {
        List<VersionEntry> listed =
            entries.stream().filter(entry -> entry.key().equals(key)).toList();
        String value =
            joinVersions(
                listed.stream()
                    .map(entry -> describeVersion(entry.version().id(), entry.summary().etag())));
        history.checkRead(startTime, value, value::equals);
        expectedEntries.addAll(listed);
      }
    });
    if (!expectedEntries.equals(entries)) {
      simulator.reportViolation(Invariant.WELL_FORMED_PAGE, "Unexpected versions=" + entries);
    }
  }

  void checkUpload(long startTime, ObjectKey key, String uploadId, Optional<Upload> upload) {
    String value = upload.map(found -> describeParts(found.parts())).orElse(VersionHistory.ABSENT);
    getUploadHistory(key, uploadId).checkRead(startTime, value, value::equals);
  }

  /** Checks a listing of all uploads under {@code prefix}, with a limit of {@code maxEntries}. */
  void checkUploads(long startTime, ObjectKey prefix, int maxEntries, List<Upload> listed) {
    Queue<Upload> remaining = new ArrayDeque<>(listed);
    uploads.forEach((key, histories) ->
        histories.forEach((uploadId, history) -> {
          if (KeyRange.ofPrefix(prefix).contains(key)
              && (listed.size() < maxEntries || !remaining.isEmpty())) {
            boolean present =
                !remaining.isEmpty() && remaining.peek().record().uploadId().equals(uploadId);
            history.checkRead(
                startTime,
                "listed=" + present,
                value -> value.equals(VersionHistory.ABSENT) != present);
            if (present) {
              remaining.remove();
            }
          }
        }));
    if (!remaining.isEmpty() || listed.size() > maxEntries) {
      simulator.reportViolation(Invariant.WELL_FORMED_PAGE, "Unexpected uploads=" + listed);
    }
  }

  /** Checks that a page shows each key from its start to its end as some permitted version. */
  void checkPage(long startTime, Listing listing, ObjectPage page) {
    Queue<ObjectPage.Entry> remaining = new ArrayDeque<>(page.entries());
    listing
        .groupKeysByEntryName()
        .forEach((name, keys) -> {
          ObjectKey position = ObjectKey.of(listing.prefix().getBucketId(), name);
          if (!remaining.isEmpty() && Arrays.equals(remaining.peek().name(), position.getName())) {
            checkEntry(startTime, listing, remaining.remove(), keys);
          } else if (page.next() == null || position.isBefore(page.next())) {
            keys.forEach(key -> checkObject(startTime, key, Optional.empty()));
          }
        });
    int entryCount = page.entries().size();
    if (!remaining.isEmpty()
        || entryCount > listing.maxEntries()
        || (page.next() != null && entryCount < listing.maxEntries())) {
      List<String> names =
          page.entries().stream().map(entry -> new String(entry.name(), UTF_8)).toList();
      simulator.reportViolation(
          Invariant.WELL_FORMED_PAGE,
          listing + " returned names=" + names + " next=" + page.next());
    }
  }

  private void checkEntry(
      long startTime, Listing listing, ObjectPage.Entry entry, List<ObjectKey> keys) {
    if (listing.isCommonPrefix(new String(entry.name(), UTF_8)) != (entry.summary() == null)) {
      simulator.reportViolation(
          Invariant.WELL_FORMED_PAGE, listing + " mistook the kind of keys=" + keys);
    } else if (entry.summary() != null) {
      String etag = entry.summary().etag();
      objects
          .get(keys.getFirst())
          .checkRead(startTime, etag, value -> value.startsWith(etag + " "));
    } else if (keys.stream()
        .noneMatch(key ->
            objects
                .get(key)
                .permitsRead(startTime, value -> !value.equals(VersionHistory.ABSENT)))) {
      simulator.reportViolation(
          Invariant.P2_FRESHNESS, listing + " returned a common prefix of deleted keys=" + keys);
    }
  }
}
