package dev.tessera.coordinator;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.object.WrappedKey;

/** Selects the master key of new objects. The coordinators know only its ID. */
final class MasterKeyCommands {
  private MasterKeyCommands() {}

  static Edit activateKey(ClusterMap map, Command.ActivateMasterKey command) {
    if (!map.allowsWireVersion(WrappedKey.WIRE_VERSION)) {
      throw Edit.createRejection("Master keys are available after 'tessera upgrade finalize'.");
    } else if (map.masterKeyId() == command.id()) {
      return Edit.NONE;
    } else if (map.masterKeyId() != command.previousId()) {
      throw Edit.createRejection(
          "The active master key has id=%08x, not previousId=%08x"
              .formatted(map.masterKeyId(), command.previousId()));
    }
    return Edit.of(new StateChange.SetMasterKeyId(command.id()));
  }
}
