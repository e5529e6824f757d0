package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The sequential specification of object versions: for each key, a list from newest to oldest. */
final class VersionModel {
  /** {@code object} is null for a delete marker. */
  record Version(VersionId id, ObjectRecord object) {}

  private final Map<ObjectKey, List<Version>> versions = new TreeMap<>();

  List<Version> getVersions(ObjectKey key) {
    return versions.computeIfAbsent(key, _ -> new ArrayList<>());
  }

  ObjectRecord getObject(ObjectKey key) {
    return getVersions(key).isEmpty() ? null : getVersions(key).getFirst().object();
  }

  Stream<ObjectRecord> streamObjects() {
    return versions.values().stream()
        .flatMap(List::stream)
        .map(Version::object)
        .filter(Objects::nonNull);
  }

  /**
   * Stores {@code object}, or deletes the key if it is null.
   *
   * @param assigned the version that the group has reported, or null for a write without versioning
   */
  void addVersion(ObjectKey key, ObjectRecord object, VersionInfo assigned) {
    VersionId id = assigned == null ? VersionId.NULL : assigned.id();
    removeVersion(key, id);
    if (object != null || assigned != null) {
      getVersions(key).addFirst(new Version(id, object));
    }
  }

  void removeVersion(ObjectKey key, VersionId id) {
    getVersions(key).removeIf(version -> version.id().format().equals(id.format()));
  }

  void setTags(ObjectKey key, List<Attribute> tags) {
    Version latest = getVersions(key).getFirst();
    getVersions(key).set(0, new Version(latest.id(), latest.object().withTags(tags)));
  }
}
