package dev.tessera.cli;

import dev.tessera.cli.admin.AuditCommand;
import dev.tessera.cli.admin.BucketCommand;
import dev.tessera.cli.admin.CredentialsCommand;
import dev.tessera.cli.admin.DecommissionCommand;
import dev.tessera.cli.admin.DiskCommand;
import dev.tessera.cli.admin.GroupRestartCommand;
import dev.tessera.cli.admin.KeyCommand;
import dev.tessera.cli.admin.MasterKeyCommand;
import dev.tessera.cli.admin.StateCommand;
import dev.tessera.cli.admin.StatusCommand;
import dev.tessera.cli.admin.TaskCommand;
import dev.tessera.cli.admin.UpgradeCommand;
import dev.tessera.cli.admin.WebhookCommand;
import dev.tessera.cli.load.BenchCommand;
import dev.tessera.cli.load.ChaosCommand;
import dev.tessera.cli.load.TimingCommand;
import dev.tessera.cli.statuspage.StatusPageCommand;
import dev.tessera.command.Failures;
import dev.tessera.command.config.Settings;
import dev.tessera.launcher.ClusterCommand;
import dev.tessera.node.CoordinatorNode;
import dev.tessera.node.GatewayNode;
import dev.tessera.node.NodeCommand;
import dev.tessera.node.StorageNode;
import dev.tessera.node.WitnessNode;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code tessera} command. Exit status: 0 for success, 1 for failure, 2 for invalid usage. */
@Command(
    name = "tessera",
    description = "An S3-compatible replicated object store.",
    mixinStandardHelpOptions = true,
    versionProvider = Tessera.Version.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    showDefaultValues = true,
    usageHelpAutoWidth = true)
public final class Tessera {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          StatusCommand.class,
          StatusPageCommand.class,
          KeyCommand.class,
          BucketCommand.class,
          WebhookCommand.class,
          AuditCommand.class,
          TaskCommand.class,
          DiskCommand.class,
          DecommissionCommand.Parent.class,
          StateCommand.class,
          GroupRestartCommand.Parent.class,
          CredentialsCommand.class,
          MasterKeyCommand.class,
          UpgradeCommand.class,
          GatewayNode.class,
          WitnessNode.class,
          StorageNode.class,
          CoordinatorNode.class,
          BenchCommand.class,
          TimingCommand.class,
          ChaosCommand.class);

  private Tessera() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(System.getenv(), arguments).execute(arguments));
  }

  /**
   * Loads only the subcommand that {@code arguments} name, if any: loading all delays each start.
   */
  static CommandLine createCommandLine(Map<String, String> environment, String... arguments) {
    CommandLine root = new CommandLine(new Tessera());
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type ->
                arguments.length > 0
                    && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(result -> executeCommand(result, environment))
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
  }

  private static int executeCommand(ParseResult result, Map<String, String> environment) {
    CommandLine command = result.asCommandLineList().getLast();
    UndecodableText.rejectInput(command, result.originalArgs(), environment);
    // An administrative command can read the cluster's address from any node's file.
    Settings.applyTo(
        command,
        environment,
        key -> !(command.getCommand() instanceof NodeCommand) && isNodeKey(key));
    UndecodableText.rejectRelativePaths(command, System.getProperty("user.dir"));
    return new CommandLine.RunLast().execute(result);
  }

  private static boolean isNodeKey(String key) {
    return SUBCOMMANDS.stream()
        .filter(NodeCommand.class::isAssignableFrom)
        .anyMatch(type -> Settings.listKeys(new CommandLine(type)).contains(key));
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("tessera: " + exception.getMessage());
    if (!command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    } else {
      CommandLine.UnmatchedArgumentException.printSuggestions(exception, command.getErr());
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception exception, CommandLine command) throws Exception {
    if (exception instanceof IllegalArgumentException) {
      return reportUsageError(new ParameterException(command, exception.getMessage(), exception));
    }
    if (!Failures.isExpected(exception)) {
      throw exception;
    }
    command.getErr().println("tessera: " + Failures.describe(exception));
    return command.getCommandSpec().exitCodeOnExecutionException();
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"tessera " + Tessera.class.getPackage().getImplementationVersion()};
    }
  }
}
