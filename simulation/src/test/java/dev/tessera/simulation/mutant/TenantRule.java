package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.LIVENESS;
import static dev.tessera.simulation.Invariant.TENANT_CHANGES;
import static dev.tessera.simulation.Invariant.TENANT_QUOTA;
import static dev.tessera.simulation.Invariant.TENANT_USAGE;
import static dev.tessera.simulation.Scenario.TENANTS;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of the tenants' usage, quotas and changes. */
enum TenantRule implements Rule {
  TENANT_ROWS_MOVE(
      skipStatement("RangeRows", "rowRanges.addAll(TenantRows.listRowRanges(range));")),

  TENANT_NOT_DIVIDED(
      replaceValue(
          "StateTransition",
          "TenantBoundaries.dividesTenant(view, start.range(), record)",
          "false")),
  TENANT_REUNITED(
      skipStatement("TenantMaintenance", "found.getValue().ifPresent(this::reuniteTenant);")),
  TENANT_OLD_ROWS_COUNTED(
      replaceValue("TenantQueries", "TenantRows.hasCountedRows(view, tenant)", "false")),
  TENANT_QUOTA_AT_COMMIT(
      replaceValue(
          "TenantChanges", "growthBytes > quota.bytes() - tenant.getTotalBytes()", "false")),
  TENANT_QUOTA_CHECK_SUBTRACTS_REPLACED(
      replaceValue("QueryEvaluator", "readReplacedBytes(check)", "0")),
  TENANT_PURGE_EXPIRES_TOKENS(
      replaceValue("TenantQueries", "position.deletionSequence() < row.purgedSequence()", "false")),
  TENANT_OLD_CHANGE_REMOVED(skipStatement("PendingTenant", "index.removeChange(key, changes);")),
  TENANT_WATCH_COMPARES_MARKER(replaceValue("MarkerWatcher", "response.markers()[index]", "0"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(TENANT_ROWS_MOVE, TENANTS, TENANT_CHANGES),
              new Mutant(TENANT_NOT_DIVIDED, TENANTS, TENANT_USAGE),
              new Mutant(TENANT_REUNITED, TENANTS, LIVENESS),
              new Mutant(TENANT_OLD_ROWS_COUNTED, TENANTS, TENANT_USAGE),
              new Mutant(TENANT_QUOTA_AT_COMMIT, TENANTS, TENANT_QUOTA),
              new Mutant(TENANT_QUOTA_CHECK_SUBTRACTS_REPLACED, TENANTS, TENANT_QUOTA),
              new Mutant(TENANT_PURGE_EXPIRES_TOKENS, TENANTS, TENANT_CHANGES),
              new Mutant(TENANT_OLD_CHANGE_REMOVED, TENANTS, TENANT_CHANGES),
              new Mutant(TENANT_WATCH_COMPARES_MARKER, TENANTS, TENANT_CHANGES)),
          List.of());

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  TenantRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
