package dev.tessera.coordinator;

import static dev.tessera.coordinator.Edit.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.DeletedKey;
import dev.tessera.protocol.cluster.StateChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** The rules of the access key commands. */
final class AccessKeyCommands {
  static final int MAX_KEY_COUNT = 10_000;
  static final int MAX_GRANTS_PER_KEY = 100;

  /** Every node holds all grants, so their total is limited. */
  private static final int MAX_TOTAL_GRANT_CHARS = 2_000_000;

  private static final int MAX_PREFIX_BYTES = 1_024;
  private static final Pattern KEY_ID = Pattern.compile("[A-Za-z0-9._-]{3,128}");
  private static final Pattern SECRET = Pattern.compile("\\p{Graph}{8,128}");
  private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Cf}]{1,128}");
  private static final Pattern BUCKET = Pattern.compile("\\*|[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  private AccessKeyCommands() {}

  static boolean isRevocation(Command command) {
    return command instanceof Command.DeleteAccessKey || command instanceof Command.RevokeGrants;
  }

  static Edit createKey(ClusterState state, AccessKey key) {
    checkArgument(
        KEY_ID.matcher(key.id()).matches(),
        "A key ID has 3 to 128 letters, digits, '.', '_' or '-'");
    checkArgument(
        SECRET.matcher(key.secret()).matches(), "A secret has 8 to 128 visible ASCII characters");
    checkArgument(
        NAME.matcher(key.name()).matches(), "A key name has 1 to 128 printable characters");
    AccessKey existing = state.accessKeys().get(key.id());
    if (existing != null) {
      checkArgument(
          existing.secret().equals(key.secret()),
          "keyId=" + key.id() + " exists with another secret");
      return Edit.NONE;
    }
    checkArgument(
        state.accessKeys().size() < MAX_KEY_COUNT,
        "The cluster has its maximum keyCount=" + MAX_KEY_COUNT);
    return putGrants(state, key, key.grants());
  }

  static Edit putGrant(ClusterState state, String keyId, Grant grant) {
    AccessKey key = getKey(state, keyId);
    List<Grant> grants = new ArrayList<>(key.grants());
    grants.removeIf(
        old -> old.bucket().equals(grant.bucket()) && old.prefix().equals(grant.prefix()));
    grants.add(grant);
    return putGrants(state, key, grants);
  }

  static Edit revokeGrants(ClusterState state, Command.RevokeGrants command) {
    AccessKey key = getKey(state, command.keyId());
    List<Grant> grants = new ArrayList<>(key.grants());
    boolean found =
        grants.removeIf(grant ->
            grant.bucket().equals(command.bucket())
                && (command.prefix() == null || grant.prefix().equals(command.prefix())));
    checkArgument(found, "keyId=" + key.id() + " has no grant with that bucket and prefix");
    return putGrants(state, key, grants);
  }

  static Edit deleteKey(ClusterState state, String keyId) {
    AccessKey key = getKey(state, keyId);
    List<StateChange> changes = new ArrayList<>(List.of(new StateChange.RemoveAccessKey(key.id())));
    if (state.map().allowsWireVersion(DeletedKey.WIRE_VERSION)) {
      if (state.deletedKeys().size() >= MAX_KEY_COUNT) {
        DeletedKey oldest =
            Collections.min(
                state.deletedKeys().values(), Comparator.comparingLong(DeletedKey::baseVersion));
        changes.add(new StateChange.PutDeletedKey(oldest.id(), null));
      }
      // FormerIdExpiry removes it again.
      changes.add(
          new StateChange.PutDeletedKey(
              key.id(), new DeletedKey(key.id(), key.secret(), state.version())));
    }
    return new Edit(changes, null);
  }

  private static AccessKey getKey(ClusterState state, String keyId) {
    AccessKey key = state.accessKeys().get(keyId);
    if (key == null) {
      // The ID is not repeated, because a secret that was pasted in its place must not be logged.
      throw Edit.createRejection("No access key has that ID");
    }
    return key;
  }

  private static Edit putGrants(ClusterState state, AccessKey key, List<Grant> grants) {
    checkArgument(
        grants.size() <= MAX_GRANTS_PER_KEY, "A key has at most " + MAX_GRANTS_PER_KEY + " grants");
    for (Grant grant : grants) {
      checkArgument(
          BUCKET.matcher(grant.bucket()).matches(), "A grant needs a valid bucket name, or '*'");
      checkArgument(
          grant.prefix().getBytes(UTF_8).length <= MAX_PREFIX_BYTES,
          "A prefix has at most " + MAX_PREFIX_BYTES + " bytes");
      for (Action action : grant.actions()) {
        checkArgument(
            state.map().allowsWireVersion(action.getWireVersion()),
            "action=" + action.getPolicyName() + " needs 'tessera upgrade finalize'");
      }
    }
    long otherChars =
        state.accessKeys().values().stream()
            .filter(other -> !other.id().equals(key.id()))
            .mapToLong(other -> countChars(other.grants()))
            .sum();
    checkArgument(
        otherChars + countChars(grants) <= MAX_TOTAL_GRANT_CHARS,
        "The grants of all keys have at most " + MAX_TOTAL_GRANT_CHARS + " characters");
    return Edit.of(
        new StateChange.PutAccessKey(new AccessKey(key.id(), key.secret(), key.name(), grants)));
  }

  private static long countChars(List<Grant> grants) {
    return grants.stream()
        .mapToLong(grant ->
            (long) grant.bucket().length() + grant.prefix().length() + grant.actions().size())
        .sum();
  }
}
