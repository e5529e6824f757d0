package dev.tessera.cli.node;

import dev.tessera.cli.support.RpcLoop;
import dev.tessera.protocol.cluster.CoordinatorClient;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import picocli.CommandLine.Command;

/** Assembles a witness. One event loop does everything, so a validation changes no thread. */
@Command(name = "witness", description = "Run a witness, which validates cached reads from memory.")
public final class WitnessNode extends NodeCommand {
  private static final double TABLE_HEAP_SHARE = 0.7;

  WitnessNode() {
    super(NodeInfo.Role.WITNESS, 7300);
  }

  @Override
  void startRole(Node node) {
    RpcLoop loop = node.shareServerLoop();
    NodeRef self = node.drawIdentity();
    node.startWitness(loop, self, TABLE_HEAP_SHARE);
    CoordinatorClient coordinator = node.createCoordinatorClient(loop, self);
    coordinator.start();
    node.getLifecycle().setReadiness(coordinator::isFormed);
  }
}
