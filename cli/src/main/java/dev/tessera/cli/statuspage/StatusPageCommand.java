package dev.tessera.cli.statuspage;

import dev.tessera.cli.admin.AdminCommand;
import dev.tessera.cli.admin.ClusterOptions;
import dev.tessera.command.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.BindException;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Serves the status page from the operator's machine, with the cluster's credentials. */
@Command(
    name = "status-page",
    description = "Serve a read-only status page with live charts on loopback, until interrupted.")
public final class StatusPageCommand extends AdminCommand {
  private static final int MAX_PORT = 65_535;

  @Option(
      names = "--page-port",
      paramLabel = "PORT",
      description = "Loopback port of the page; 0 takes a free one.")
  int port;

  @Override
  protected void runCommand(ClusterOptions.Connection connection, PrintWriter output)
      throws IOException, InterruptedException {
    if (port < 0 || port > MAX_PORT) {
      throw new CommandException("page-port=%d is outside [0, %d]".formatted(port, MAX_PORT));
    }
    SnapshotCollector collector = new SnapshotCollector(connection.loop(), connection.admin());
    try (StatusPageServer server = new StatusPageServer(port, collector::collectSnapshot)) {
      output.println(server.getUrl());
      output.flush();
      new CountDownLatch(1).await();
    } catch (BindException exception) {
      throw new CommandException(
          "Cannot listen on page-port=" + port + ": " + exception.getMessage());
    }
  }
}
