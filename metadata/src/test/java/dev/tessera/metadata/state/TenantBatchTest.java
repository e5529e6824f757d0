package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders of mutations and commands that random tests rarely reach. */
class TenantBatchTest {
  private static final BucketSettings SETTINGS =
      BucketSettings.INITIAL.withTenants(new TenantSettings(1, null, 1));
  private static final Mutation ENABLING = new Mutation.ChangeSettings(createKey(""), SETTINGS);
  private static final ObjectKey TENANT = createKey("a/");

  private final TestGroup group = new TestGroup();

  /** Returns -1 if the tenant is not counted. */
  private static long readObjectCount(TestGroup owner) {
    return owner.evaluate(new Query.ListUsage(KeyRange.ofKey(TENANT), 1))
            instanceof QueryResult.UsageSegment segment
        ? segment.entries().getFirst().usage().objectCount()
        : -1;
  }

  @Test
  void countsTheWritesAroundTheSettingsInOneBatch() {
    group.write(createPut("a/1", "1"), ENABLING, createPut("a/2", "2"));
    group.write(new Mutation.CountTenant(TENANT));

    assertThat(readObjectCount(group)).isEqualTo(2);
  }

  @Test
  void countsALargeTenantInPagesBesideWritesOnBothSidesOfItsCursor() {
    group.write(
        IntStream.range(1_000, 4_000)
            .mapToObj(number -> createPut("a/" + number, "old"))
            .toArray(Mutation[]::new));
    group.write(ENABLING);
    group.write(new Mutation.CountTenant(TENANT));
    assertThat(readObjectCount(group)).isEqualTo(-1);

    group.write(
        new Mutation.DeleteObject(createKey("a/1000"), Condition.NONE),
        new Mutation.DeleteObject(createKey("a/2500"), Condition.NONE),
        createPut("a/9", "new"),
        new Mutation.CountTenant(TENANT));
    group.write(new Mutation.CountTenant(TENANT));

    assertThat(readObjectCount(group)).isEqualTo(2_999);
  }

  @Test
  void countsAnImportAgainThatAForcedRecoveryHasInterrupted() {
    group.write(ENABLING);
    group.write(createPut("a/1", "1"));
    TestGroup destination = new TestGroup(new KeyRange[0]);
    ExportedRange export = new ExportedRange(group, KeyRange.ofPrefix(TENANT));
    destination.apply(new GroupCommand.BeginImport(export.getId(), KeyRange.ofPrefix(TENANT)));
    export.endSegment(1 << 20).forEach(destination::apply);
    group.write(createPut("a/2", "2"));
    ChangePosition position =
        ((QueryResult.LastChange) group.evaluate(new Query.GetLastChange(TENANT))).position();

    // The destination has lost the tail, which has the second object.
    destination.changeEpoch(new RangeChange.Replace(List.of(), /* dropsIncoming= */ false));
    destination.changeEpoch(new RangeChange.Adopt(export.getId(), 0, List.of()));
    assertThat(readObjectCount(destination)).isEqualTo(-1);
    destination.write(createPut("a/3", "3"));

    assertThat(readObjectCount(destination)).isEqualTo(2);
    assertThat(destination.evaluate(new Query.ListChanges(TENANT, TENANT, position, 1)))
        .isInstanceOf(QueryResult.ChangesExpired.class);
  }
}
