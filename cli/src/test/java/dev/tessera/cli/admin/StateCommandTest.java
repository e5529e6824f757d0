package dev.tessera.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.command.Failures;
import dev.tessera.coordinator.RecordFile;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateCommandTest {
  @TempDir Path directory;

  @Test
  void rejectsEveryTruncationAndChangedByteOfABackup() throws IOException {
    Path file = directory.resolve("backup");
    StateChange group =
        new StateChange.PutGroup(new GroupPlacement(1, List.of(), List.of(), List.of(), 0));
    new RecordFile<>(file, StateDelta.class).write(new StateDelta(1, 0, 7, List.of(group)));
    assertThat(StateCommand.readBackup(file).version()).isEqualTo(7);

    byte[] content = Files.readAllBytes(file);
    for (int index = 0; index < content.length; index++) {
      assertRejected(Files.write(file, Arrays.copyOf(content, index)));
      byte[] changed = content.clone();
      changed[index] ^= 1;
      assertRejected(Files.write(file, changed));
    }
  }

  @Test
  void rejectsOtherFiles() {
    Path file = directory.resolve("other");
    assertRejected(file);
    assertRejected(directory);
    new RecordFile<>(file, NodeRef.class).write(new NodeRef(1, "address"));
    assertRejected(file);
    new RecordFile<>(file, StateDelta.class).write(new StateDelta(1, 0, 7, List.of()));
    assertRejected(file);
  }

  private static void assertRejected(Path file) {
    assertThatThrownBy(() -> StateCommand.readBackup(file))
        .matches(Failures::isExpected)
        .hasMessageContaining(file.toString());
  }
}
