package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies one random log to a replica that keeps running and one that is restored at random. */
class RestoredReplicaTest {
  private static final KeyRange BUCKET = KeyRange.ofBucket(TestGroup.BUCKET_ID);
  private static final List<String> NAMES = List.of("a", "b", "c/d");

  private final TestGroup running = new TestGroup(BUCKET);
  private final TestGroup restored = new TestGroup(BUCKET);
  private final List<TestGroup> replicas = List.of(running, restored);
  private final TestGroup otherGroup = new TestGroup(BUCKET);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void restoredReplicaEqualsRunningReplica(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 250; step++) {
      applyRandomCommand(random);
      if (random.nextInt(8) == 0) {
        restored.restart();
      }
      restored.assertSameMemory(running);
      assertThat(listRows(restored)).isEqualTo(listRows(running));
      // The row caches may differ, so each read compares its cache with the store.
      NAMES.forEach(name -> assertThat(restored.findEtag(name)).isEqualTo(running.findEtag(name)));
    }
  }

  private void applyRandomCommand(Random random) {
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        GroupCommand tick =
            new GroupCommand.Tick(running.getState().clockMillis() + random.nextInt(25_000));
        replicas.forEach(replica -> replica.apply(tick));
        otherGroup.apply(tick);
      }
      case 2 -> replicas.forEach(replica -> replica.adoptRetries(otherGroup));
      case 3 -> otherGroup.adoptRetries(running);
      case 4 -> otherGroup.applyRequest(createRequest(random));
      case 5 ->
          replicas.forEach(
              replica -> replica.changeEpoch(new RangeChange.Replace(List.of(BUCKET), false)));
      default -> {
        WriteRequest request = createRequest(random);
        assertThat(restored.applyRequest(request)).isEqualTo(running.applyRequest(request));
      }
    }
  }

  /** Draws from few IDs, so that requests repeat and the attempts of a call overlap. */
  private WriteRequest createRequest(Random random) {
    return new WriteRequest(
        1,
        new WriteRequest.Id(1, random.nextInt(20)),
        running.getState().clockMillis() + random.nextInt(5_000),
        List.of(createMutation(random)),
        List.of(
            new WriteRequest.Origin(
                0,
                new WriteRequest.Invocation(
                    random.nextInt(6), random.nextInt(5), 10 + random.nextInt(6)),
                0)));
  }

  private static Mutation createMutation(Random random) {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    int blobId = random.nextInt(1_000_000);
    return switch (random.nextInt(7)) {
      case 0 -> new Mutation.DeleteObject(createKey(name), Condition.NONE);
      case 1 -> TestGroup.createUpload(name, "upload");
      case 2 -> TestGroup.createPart(name, "upload", 1, blobId);
      case 3 -> new Mutation.AbortUpload(createKey(name), "upload");
      default -> TestGroup.createPut(name, "etag" + blobId, blobId);
    };
  }

  private static List<String> listRows(TestGroup replica) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    new RowKeys.RowRange(new byte[] {0}, new byte[] {(byte) 0xff})
        .forEachRow(
            replica.store,
            (key, value) -> rows.add(hex.formatHex(key) + "=" + hex.formatHex(value)));
    return rows;
  }
}
