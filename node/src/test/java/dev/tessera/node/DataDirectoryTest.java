package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.command.CommandException;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts despite a damaged file that it can restore, but not under other settings. */
class DataDirectoryTest {
  @TempDir Path directory;

  private void damageFile(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(directory.resolve(name));
    bytes[bytes.length / 2] ^= (byte) 0x80;
    Files.write(directory.resolve(name), bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster-state", "cluster-state-recovery", "cluster-state-mark"})
  void setsBothStatesAsideIfOneFileIsCorrupt(String name) throws IOException {
    StateFiles files = StateFiles.open(directory);
    files.published().write(new StateDelta(1, 0, 5, List.of()));
    files.recovery().write(new StateDelta(1, 0, 6, List.of()));
    files.mark().write(new CommitMark(1, 6, 0));
    assertThat(StateFiles.open(directory).recovery().read()).isPresent();

    damageFile(name);
    files = StateFiles.open(directory);
    assertThat(files.published().read()).isEmpty();
    assertThat(files.recovery().read()).isEmpty();
    assertThat(files.mark().read().isEmpty()).isEqualTo(name.endsWith("mark"));
    assertThat(directory.resolve("cluster-state.discarded")).exists();
    assertThat(directory.resolve("cluster-state-recovery.discarded")).exists();
  }

  @Test
  void restoresEitherCopyOfTheBindingButRefusesAnotherAddress() throws IOException {
    // An earlier release has written only one copy.
    Files.writeString(directory.resolve("binding"), "storage node at host:1\n");
    DirectoryBinding.checkOrCreate(directory, Role.STORAGE, "host:1");
    for (String name : List.of("binding", "binding-copy")) {
      damageFile(name);
      assertThatThrownBy(() -> DirectoryBinding.checkOrCreate(directory, Role.STORAGE, "host:2"))
          .isInstanceOf(CommandException.class);
      DirectoryBinding.checkOrCreate(directory, Role.STORAGE, "host:1");
      assertThat(directory.resolve(name)).hasContent("storage node at host:1");
    }
  }

  @Test
  void refusesToRunOnlyMetadataOnAReplicaOfVolumes() {
    NodeRef replica = new NodeRef(1, "host:1");
    ClusterMap map =
        new ClusterMap(1, List.of(), List.of(), List.of(new Volume(1, 1, List.of(replica), true)));
    StorageNode.checkServices(null, replica, map);
    StorageNode.checkServices(StorageNode.Service.METADATA, new NodeRef(2, "host:2"), map);
    assertThatThrownBy(() -> StorageNode.checkServices(StorageNode.Service.METADATA, replica, map))
        .hasMessageContaining("only=metadata");
  }

  @Test
  void refusesToRunOnlyBlobsOnAReplicaOfGroups() {
    NodeRef replica = new NodeRef(1, "host:1");
    GroupPlacement group = new GroupPlacement(1, List.of(replica), List.of(), List.of(replica), 0);
    ClusterMap map = new ClusterMap(1, List.of(), List.of(group), List.of());
    StorageNode.checkServices(null, replica, map);
    StorageNode.checkServices(StorageNode.Service.METADATA, replica, map);
    StorageNode.checkServices(StorageNode.Service.BLOBS, new NodeRef(2, "host:2"), map);
    assertThatThrownBy(() -> StorageNode.checkServices(StorageNode.Service.BLOBS, replica, map))
        .hasMessageContaining("only=blobs");
  }
}
