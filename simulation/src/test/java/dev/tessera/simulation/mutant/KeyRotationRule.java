package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of a rotation of the master key. */
enum KeyRotationRule implements Rule {
  REWRAP_COMPARES_KEY(
      replaceValue(
          "VersionChanges", "!encryption.key().equals(mutation.stored().wrappedKey())", "false")),
  KEY_LISTING_CHECKS_OWNERSHIP(
      skipStatement("KeyRotationService", "MetadataService.checkOwnership(")),
  REWRAP_COUNTS_ONLY_APPLIED(
      replaceValue(
          "KeyRotationService",
          "Collections.frequency(statuses, MutationStatus.OK)",
          "request.mutations().size()"));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  KeyRotationRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
