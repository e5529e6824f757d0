package dev.tessera.coordinator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LocalStateTest {
  @Test
  void passesTheStoredMapToAnEarlierListener() {
    VirtualScheduler scheduler = new VirtualScheduler();
    LocalState state = new LocalState(scheduler);
    List<ClusterMap> maps = new ArrayList<>();
    state.addListener(Runnable::run, maps::add);
    scheduler.advanceClock(0);

    state.persistTo(
        new ReadOnlyStore(new StateDelta(1, 0, 7, List.of(new StateChange.RemoveNode(1)))),
        Runnable::run);
    scheduler.advanceClock(0);

    assertThat(maps).extracting(ClusterMap::version).containsExactly(0L, 7L);
  }

  private record ReadOnlyStore(StateDelta snapshot) implements RecordStore<StateDelta> {
    @Override
    public Optional<StateDelta> read() {
      return Optional.of(snapshot);
    }

    @Override
    public void write(StateDelta value) {
      throw new UnsupportedOperationException();
    }
  }
}
