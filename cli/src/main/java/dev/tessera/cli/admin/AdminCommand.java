package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that connects to a cluster and prints a result. It fails by throwing. */
public abstract class AdminCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  protected abstract void runCommand(ClusterOptions.Connection connection, PrintWriter output)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    runCommand(cluster.connect(), requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}
