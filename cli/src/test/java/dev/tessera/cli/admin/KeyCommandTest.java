package dev.tessera.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.WireVersions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyCommandTest {
  @ParameterizedTest
  @EnumSource(from = "GET_BUCKET_TENANTS")
  void namesTheFinalizationInsteadOfSendingAnActionThatOldCoordinatorsLack(Action action) {
    KeyCommand.GrantOptions options = new KeyCommand.GrantOptions();
    options.bucket = "photos";
    options.actionNames = List.of("GetObject", action.getPolicyName());

    assertThatThrownBy(() -> options.toGrant(() -> createMap(WireVersions.VERSION_4 - 1)))
        .hasMessage("action=" + action.getPolicyName() + " needs 'tessera upgrade finalize'");
    assertThat(options.toGrant(() -> createMap(WireVersions.VERSION_4)).actions()).contains(action);
  }

  private static ClusterMap createMap(int wireVersion) {
    return new ClusterMap(1, List.of(), List.of(), List.of(), wireVersion);
  }
}
