package dev.tessera.gateway.operation.listing;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of {@code version-id-marker}. A marker is a version ID, except that the marker of a
 * noncurrent null version contains its sequence. The ID {@code null} has no position once that
 * version is removed or replaced, so the next page would repeat the newer versions.
 */
final class VersionMarkers {
  private static final String NULL_PREFIX = "null-";
  private static final Pattern NULL_MARKER = Pattern.compile(NULL_PREFIX + "([0-9]{1,18})");

  /** With any nonce but 0, a listing continues below the ID's sequence without a lookup. */
  private static final long POSITION_NONCE = 2;

  private VersionMarkers() {}

  /** Returns the marker for the page after {@code version}. */
  static String formatMarker(VersionInfo version) {
    return version.id().isNull() && !version.isLatest()
        ? NULL_PREFIX + version.id().sequence()
        : version.id().format();
  }

  /** Returns the ID after which a listing continues, or throws if {@code marker} is invalid. */
  static VersionId parseMarker(String marker) {
    Matcher matcher = NULL_MARKER.matcher(marker);
    return matcher.matches()
        ? new VersionId(Long.parseLong(matcher.group(1)), POSITION_NONCE)
        : requireNonNull(VersionHeaders.parseVersionId(marker));
  }
}
