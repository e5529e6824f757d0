package dev.tessera.launcher;

import picocli.CommandLine.Command;

/** The parent of the commands for a local cluster. */
@Command(
    name = "cluster",
    description = "Run a whole cluster on this machine.",
    subcommands = {
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterStopCommand.class,
      ClusterRemoveCommand.class
    })
public final class ClusterCommand {}
