package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import dev.tessera.simulation.disk.DiskSimulation.Violation;
import java.util.List;

/** The rules for the disks of a node, and what their removal must show. */
enum DiskRule implements Rule {
  OLD_COPY_DETECTED(
      Violation.UNREPORTED_LOSS,
      replaceValue("DiskAdmission", "generation < entry.generation()", "false")),
  ACCEPTED_COPY_REJOINS(
      Violation.UNREPORTED_LOSS, skipStatement("DiskAdmission", "table.releaseVolumes(id, map);")),
  FOREIGN_DISK_REFUSED(
      Violation.FOREIGN_DISK_USED,
      replaceValue("DiskAdmission", "label.nodeId() != nodeId", "false")),
  MISSING_MOUNT_REFUSED(
      Violation.MISSING_MOUNT_FILLED,
      replaceValue("DiskAdmission", "intent != Intent.REPLACE", "false")),
  NEW_STORE_AWAITS_READMISSION(
      Violation.UNREPORTED_LOSS,
      new Patch(
          "VolumePlacement",
          "assignment.isReadmitted(volume, self) &&",
          "($OFF || assignment.isReadmitted(volume, self)) &&")),
  REBUILT_TABLE_TRUSTS_NO_STORE(
      Violation.UNREPORTED_LOSS,
      new Patch(
          "VolumePlacement",
          "if (table.getMode() != Mode.MULTIPLE) {",
          "if ($OFF) table.setMode(Mode.MULTIPLE); $0")),
  LOST_STORE_CAUSES_REFERENCE_CHECK(
      Violation.UNREPORTED_LOSS,
      replaceValue(
          "VolumePlanner",
          "Stream.concat(volume.lostStoreIds().stream(), addedIds.stream()).toList()",
          "List.<Integer>of()")),
  LOST_STORE_IS_READMITTED(
      Violation.NO_CONVERGENCE,
      skipStatement("VolumePlanner", "view.getVolumes().forEach(this::readmitLostStores);")),
  LOST_STORE_BLOCKS_DROP(
      Violation.POSSIBLE_HOLDER_DROPPED,
      replaceValue("VolumeView", "volume.lostStoreIds().contains(node.getId())", "false"));

  final Violation violation;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  DiskRule(Violation violation, Patch... patches) {
    this.violation = violation;
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
