package dev.tessera.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.rpc.WireVersions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingRevocationsTest {
  private static final String KEY_ID = "id";

  @ParameterizedTest
  @ValueSource(ints = {WireVersions.INITIAL_VERSION, WireVersions.VERSION_3})
  void namesNoActionOfVersion4BeforeFinalization(int wireVersion) {
    // PutLifecycleConfiguration is the last constant that 0.2.0 can decode.
    assertThat(listNarrowedActions(wireVersion))
        .contains(Action.GET_OBJECT, Action.PUT_LIFECYCLE_CONFIGURATION)
        .allMatch(action -> action.compareTo(Action.PUT_LIFECYCLE_CONFIGURATION) <= 0);
  }

  @Test
  void keepsActionsOfVersion4AfterFinalization() {
    assertThat(listNarrowedActions(WireVersions.VERSION_4))
        .contains(Action.GET_BUCKET_TENANTS, Action.PUT_BUCKET_TENANTS, Action.PUT_TENANT_QUOTA);
  }

  /** Returns the actions that a heartbeat carries for a grant that another one replaces. */
  private static List<Action> listNarrowedActions(int wireVersion) {
    ClusterState published =
        new ClusterState(
            1,
            1,
            new ClusterMap(1, List.of(), List.of(), List.of(), wireVersion),
            createKeys("photos"),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of());
    PendingRevocations revocations = PendingRevocations.between(published, createKeys("*"), 2);
    return revocations.narrowedKeys().getFirst().grants().getFirst().actions();
  }

  private static Map<String, AccessKey> createKeys(String bucket) {
    return Map.of(
        KEY_ID,
        new AccessKey(KEY_ID, "secret", "name", List.of(new Grant(bucket, "", Permission.ADMIN))));
  }
}
