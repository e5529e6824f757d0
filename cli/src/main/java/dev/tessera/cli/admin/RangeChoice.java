package dev.tessera.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.metadata.leader.recovery.RestartRanges;
import dev.tessera.metadata.leader.term.RestartRpc.ReplicaState;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.cluster.Command.RestartGroups;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One way to end the wait of two restarting or accepted groups that both claim {@code range}, in an
 * unknown order: {@code yielder} erases its objects in that range.
 */
record RangeChoice(KeyRange range, GroupPlacement keeper, GroupPlacement yielder) {
  /** Returns the alternatives for one such range, or none if no restart waits for an operator. */
  static List<RangeChoice> listChoices(List<GroupPlacement> groups, List<ReplicaState> replicas) {
    RestartRanges.Conflict conflict;
    try {
      conflict =
          RestartRanges.findConflict(
              groups, replicas.stream().filter(ReplicaState::leading).toList());
    } catch (RpcException noLeader) {
      return List.of(); // The restarts wait for that leader too.
    }
    List<RangeChoice> choices = new ArrayList<>();
    if (conflict != null) {
      for (GroupPlacement keeper : conflict.groups()) {
        GroupPlacement yielder = conflict.getOtherGroup(keeper);
        if (conflict.restartingGroupIds().contains(keeper.id())
            && (yielder.restart() != null
                || conflict.restartingGroupIds().contains(yielder.id()))) {
          choices.add(new RangeChoice(conflict.range(), keeper, yielder));
        }
      }
    }
    return choices;
  }

  /** Returns a checksum of the choice, so that a confirmation covers nothing else. */
  String computeId() {
    CRC32C checksum = new CRC32C();
    checksum.update(toCommand().toString().getBytes(UTF_8));
    return "%08x".formatted(checksum.getValue());
  }

  /** Names the keeper too, so that the coordinator rejects it after the opposite choice. */
  RestartGroups toCommand() {
    GroupRestart yielding = GroupRestart.getChoiceBase(yielder).withYieldedRange(range);
    return new RestartGroups(
        List.of(
            new RestartGroups.Request(keeper.id(), GroupRestart.getChoiceBase(keeper)),
            new RestartGroups.Request(yielder.id(), yielding)));
  }
}
