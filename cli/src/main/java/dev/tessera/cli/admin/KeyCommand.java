package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.command.Json;
import dev.tessera.command.Table;
import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.WireVersions;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for access keys. */
@CommandLine.Command(
    name = "key",
    description = "Manage S3 access keys.",
    subcommands = {
      KeyCommand.Create.class,
      KeyCommand.ListKeys.class,
      KeyCommand.PutGrant.class,
      KeyCommand.Revoke.class,
      KeyCommand.Delete.class
    })
public final class KeyCommand {
  static final class GrantOptions {
    @Option(
        names = "--bucket",
        required = true,
        paramLabel = "NAME",
        description = "A bucket, or '*' for all.")
    @Nullable String bucket;

    @Option(
        names = "--permission",
        paramLabel = "LEVEL",
        description =
            "read, upload, write or admin; each includes those before it. upload cannot delete or overwrite.")
    Permission permission = Permission.NONE;

    @Option(
        names = "--actions",
        split = ",",
        paramLabel = "ACTION",
        description = "S3 actions to allow beyond the permission, such as PutObject,ListBucket.")
    List<String> actionNames = new ArrayList<>();

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "Limit the grant to the keys that start with this.")
    String prefix = "";

    Grant toGrant(CoordinatorAdmin admin) {
      return toGrant(() -> admin.fetchPublishedState().join().map());
    }

    Grant toGrant(Supplier<ClusterMap> fetchMap) {
      if (permission == Permission.NONE && actionNames.isEmpty()) {
        throw new CommandException("A grant needs --permission, --actions or both");
      }
      List<Action> actions = actionNames.stream().map(this::parseAction).distinct().toList();
      // A coordinator of an earlier release could not even decode such a grant.
      for (Action action : actions) {
        if (action.getWireVersion() > WireVersions.INITIAL_VERSION
            && !fetchMap.get().allowsWireVersion(action.getWireVersion())) {
          throw new CommandException(
              "action=" + action.getPolicyName() + " needs 'tessera upgrade finalize'");
        }
      }
      return new Grant(requireNonNull(bucket), prefix, permission, actions);
    }

    private Action parseAction(String name) {
      Action action =
          Action.findByName(name)
              .orElseThrow(() ->
                  new CommandException(
                      "action="
                          + name
                          + " is not one of "
                          + Stream.of(Action.values()).map(Action::getPolicyName).toList()));
      if (action.getScope() == Action.Scope.BUCKET && !prefix.isEmpty()) {
        throw new CommandException(
            "action=" + name + " applies to a whole bucket, so it needs a grant without --prefix");
      }
      return action;
    }
  }

  @CommandLine.Command(
      name = "create",
      description = "Create a key, and print its secret. The secret is not shown again.")
  static final class Create extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "A label for the key.")
    @Nullable String name;

    @ArgGroup(exclusive = false)
    @Nullable GrantOptions grant;

    @Option(names = "--json", description = "Print JSON instead of text.")
    boolean printsJson;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      AccessKey key =
          AccessKeys.generateKey(
              requireNonNull(name),
              grant == null ? List.of() : List.of(grant.toGrant(connection.admin())));
      connection.admin().createAccessKey(key).join();
      if (printsJson) {
        output.println(Json.MAPPER.writeValueAsString(key));
      } else {
        output.println("AWS_ACCESS_KEY_ID=" + key.id());
        output.println("AWS_SECRET_ACCESS_KEY=" + key.secret());
      }
    }
  }

  @CommandLine.Command(
      name = "list",
      description = "List the keys and their grants, without secrets.")
  static final class ListKeys extends AdminCommand {
    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      Table table = new Table("ID", "NAME", "PERMISSION", "BUCKET", "PREFIX");
      List<AccessKey> keys =
          new ArrayList<>(connection.admin().fetchState().join().accessKeys().values());
      keys.sort(Comparator.comparing(AccessKey::name).thenComparing(AccessKey::id));
      for (AccessKey key : keys) {
        if (key.grants().isEmpty()) {
          table.addRow(key.id(), key.name(), "none", null, null);
        }
        for (Grant grant : key.grants()) {
          table.addRow(
              key.id(),
              key.name(),
              grant.describeRights(),
              grant.bucket(),
              grant.prefix().isEmpty() ? null : grant.prefix());
        }
      }
      table.print(output);
    }
  }

  /** A change that can take rights away, and so waits until the storage nodes have saved it. */
  abstract static class Change extends AdminCommand {
    @Parameters(paramLabel = "KEY", description = "The key's ID or name.")
    @Nullable String keyName;

    abstract Command createCommand(CoordinatorAdmin admin, String keyId);

    @Override
    protected final void runCommand(Connection connection, PrintWriter output) {
      CoordinatorAdmin admin = connection.admin();
      long version =
          admin.executeCommand(createCommand(admin, findKeyId(admin.fetchKeys().join()))).join();
      try {
        admin.awaitPropagation(version).join();
      } catch (CompletionException e) {
        throw new CommandException(String.valueOf(Futures.unwrap(e).getMessage()));
      }
      output.printf(
          "Saved. Every gateway enforces it within %d s.%n",
          CoordinatorClient.REVOCATION_BOUND_MILLIS / 1_000);
    }

    private String findKeyId(Collection<AccessKey> keys) {
      if (keys.stream().anyMatch(key -> key.id().equals(keyName))) {
        return requireNonNull(keyName);
      }
      List<String> ids =
          keys.stream().filter(key -> key.name().equals(keyName)).map(AccessKey::id).toList();
      if (ids.size() != 1) {
        throw new CommandException(
            ids.isEmpty()
                ? "No key has that ID or name; see 'tessera key list'"
                : "Several keys have that name; give one of the IDs " + ids);
      }
      return ids.getFirst();
    }
  }

  @CommandLine.Command(name = "grant", description = "Set a key's rights on a bucket or prefix.")
  static final class PutGrant extends Change {
    @CommandLine.Mixin GrantOptions grant = new GrantOptions();

    @Override
    Command createCommand(CoordinatorAdmin admin, String keyId) {
      return new Command.PutGrant(keyId, grant.toGrant(admin));
    }
  }

  @CommandLine.Command(
      name = "revoke",
      description = "Remove a key's grants on a bucket. A grant on '*' is separate, and stays.")
  static final class Revoke extends Change {
    @Option(
        names = "--bucket",
        required = true,
        paramLabel = "NAME",
        description = "The bucket of the grants, or '*'.")
    @Nullable String bucket;

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "Remove only the grant with exactly this prefix.")
    @Nullable String prefix;

    @Override
    Command createCommand(CoordinatorAdmin admin, String keyId) {
      return new Command.RevokeGrants(keyId, requireNonNull(bucket), prefix);
    }
  }

  @CommandLine.Command(name = "delete", description = "Delete a key.")
  static final class Delete extends Change {
    @Override
    Command createCommand(CoordinatorAdmin admin, String keyId) {
      return new Command.DeleteAccessKey(keyId);
    }
  }
}
