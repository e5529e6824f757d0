package dev.tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.ObjectKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The parameters of one LIST page, and what S3 specifies for them. */
record Listing(ObjectKey prefix, ObjectKey start, String delimiter, int maxEntries) {
  /** Returns each name that the listing can show, in order, with the keys that it stands for. */
  Map<String, List<ObjectKey>> groupKeysByEntryName() {
    String prefixName = new String(prefix.getName(), UTF_8);
    Map<String, List<ObjectKey>> keysByName = new TreeMap<>();
    for (ObjectKey key : KeySpace.KEYS) {
      String name = new String(key.getName(), UTF_8);
      if (key.getBucketId() == prefix.getBucketId() && name.startsWith(prefixName)) {
        String entryName =
            isCommonPrefix(name)
                ? name.substring(
                    0, name.indexOf(delimiter, prefixName.length()) + delimiter.length())
                : name;
        if (!ObjectKey.of(key.getBucketId(), entryName).isBefore(start)) {
          keysByName.computeIfAbsent(entryName, _ -> new ArrayList<>()).add(key);
        }
      }
    }
    return keysByName;
  }

  boolean isCommonPrefix(String name) {
    return !delimiter.isEmpty() && name.indexOf(delimiter, prefix.getName().length) >= 0;
  }
}
