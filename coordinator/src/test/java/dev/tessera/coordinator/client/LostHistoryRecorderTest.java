package dev.tessera.coordinator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.coordinator.RecordFile;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.LostHistory;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostHistoryRecorderTest {
  @TempDir Path directory;

  @Test
  void keepsTheLastLostGroupsAcrossRestarts() {
    openRecorder().write(createSnapshot(10, 1));
    openRecorder().write(createSnapshot(11, 1, 2));
    assertThat(openRecorder().getHistory()).isNull();

    LostHistoryRecorder recorder = openRecorder();
    recorder.write(createSnapshot(20, 1));
    recorder.write(createSnapshot(21, 1, 9_000));
    assertThat(recorder.getHistory()).isEqualTo(new LostHistory(11, List.of(2)));

    openRecorder().write(createSnapshot(30, 1));
    assertThat(openRecorder().getHistory()).isEqualTo(new LostHistory(21, List.of(9_000)));
  }

  @Test
  void readsTheStateDespiteACorruptHistory() throws IOException {
    StateDelta snapshot = createSnapshot(10, 1);
    openRecorder().write(snapshot);
    Files.writeString(directory.resolve("history"), "corrupt");

    assertThat(openRecorder().read()).contains(snapshot);
  }

  private LostHistoryRecorder openRecorder() {
    LostHistoryRecorder recorder =
        new LostHistoryRecorder(
            new RecordFile<>(directory.resolve("state"), StateDelta.class),
            new RecordFile<>(directory.resolve("history"), LostHistory.class));
    recorder.read();
    return recorder;
  }

  private static StateDelta createSnapshot(long version, int... groupIds) {
    return new StateDelta(
        1,
        0,
        version,
        Arrays.stream(groupIds)
            .<StateChange>mapToObj(id ->
                new StateChange.PutGroup(
                    new GroupPlacement(id, List.of(), List.of(), List.of(), 0)))
            .toList());
  }
}
