package dev.tessera.loadtest.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tessera.loadtest.check.Findings;
import dev.tessera.loadtest.check.KeyState;
import dev.tessera.loadtest.client.HttpRequest;
import dev.tessera.loadtest.data.Content;
import dev.tessera.loadtest.data.ContentComparator;
import dev.tessera.loadtest.data.Etag;
import dev.tessera.loadtest.data.SizeDistribution;
import dev.tessera.loadtest.workload.DataSetSpec.NameOrder;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DataSetTest {
  private static final SizeDistribution SMALL_SIZES = new SizeDistribution(8, 8, 8, 0);

  private final RandomGenerator random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource
  void allocatesDistinctKeysUpToTheLimit(NameOrder order) {
    DataSet dataSet = createDataSet(1001, 20_000, order, SMALL_SIZES);
    Set<Integer> keys =
        IntStream.range(0, 1001)
            .mapToObj(dataSet::getKey)
            .collect(Collectors.toCollection(HashSet::new));

    IntStream.generate(dataSet::allocateKey)
        .takeWhile(key -> key != DataSet.NO_KEY)
        .forEach(keys::add);

    assertThat(keys).hasSize(20_000).allMatch(key -> key < dataSet.table.getCapacity());
    for (int key : keys) {
      String name = dataSet.catalog.formatName(key);
      assertThat(dataSet.catalog.parseName(name, 0, name.length())).isEqualTo(key);
    }
  }

  @Test
  void preservesTheMixAndKeepsKeysAlive() {
    int keyCount = 2000;
    DataSet dataSet = createDataSet(keyCount, keyCount, NameOrder.INTERLEAVED, SMALL_SIZES);
    RequestSource preload = FiniteSource.createPreload(dataSet);
    while (!preload.isExhausted()) {
      acknowledgeRequest(dataSet, preload.createRequest());
    }
    MixSource source =
        new MixSource(dataSet, new Workload(Mix.parse(Mix.MAIN), 0.99, 0.1, 1, 1000), random);
    Map<Operation, Integer> counts = new EnumMap<>(Operation.class);

    for (int turn = 0; turn < 400_000; turn++) {
      for (Request request = source.createRequest();
          request != null;
          request = source.createFollowUp(request)) {
        counts.merge(request.getOperation(), 1, Integer::sum);
        acknowledgeRequest(dataSet, request);
      }
    }

    assertThat(counts.get(Operation.GET) / 4000.0).isCloseTo(45, within(0.5));
    assertThat(counts.get(Operation.LIST) / 4000.0).isCloseTo(8, within(0.5));
    assertThat((counts.get(Operation.PUT) + counts.get(Operation.OVERWRITE)) / 4000.0)
        .isCloseTo(9, within(0.5));
    assertThat(counts.get(Operation.DELETE)).isGreaterThan(keyCount);
    assertThat(
            IntStream.range(0, keyCount)
                .filter(key -> !KeyState.isPresent(dataSet.table.getState(key)))
                .count())
        .isLessThan(keyCount / 50);
  }

  @Test
  void drawsZipfRanks() {
    int[] counts = new int[1000];
    for (int draw = 0; draw < 1_000_000; draw++) {
      counts[Zipf.drawRank(counts.length, 0.99, random)]++;
    }

    assertThat((double) counts[4] / counts[49]).isCloseTo(Math.pow(10, 0.99), within(0.7));
    assertThat(
            IntStream.range(0, 100_000)
                .map(_ -> Zipf.drawRank(1000, 0, random))
                .average()
                .orElseThrow())
        .isCloseTo(499.5, within(5.0));
  }

  @Test
  void hasLogNormalSizes() {
    DataSet dataSet =
        createDataSet(1, 1, NameOrder.ASCENDING, new SizeDistribution(100, 4096, 256 * 1024, 1));

    long[] sizes =
        IntStream.range(0, 100_000)
            .mapToLong(key -> dataSet.catalog.getContent(key, 1).size())
            .sorted()
            .toArray();

    assertThat(sizes[50_000]).isCloseTo(4096, within(100L));
    assertThat(sizes[84_134]).isCloseTo((long) (4096 * Math.E), within(300L));
  }

  @Test
  void generatesIncompressibleBodies() {
    byte[] body = new Content(1, 100_000).generate();
    try (Deflater deflater = new Deflater(Deflater.BEST_COMPRESSION)) {
      deflater.setInput(body);
      deflater.finish();
      assertThat(deflater.deflate(new byte[2 * body.length])).isGreaterThan(body.length);
    }
  }

  @Test
  void comparesEveryByteAtEverySplit() {
    Content content = new Content(1, 45);
    for (int split = 0; split <= content.size(); split++) {
      for (int flippedIndex = -1; flippedIndex < content.size(); flippedIndex++) {
        byte[] body = content.generate();
        if (flippedIndex >= 0) {
          body[flippedIndex] ^= (byte) 0x80;
        }
        ContentComparator comparator = new ContentComparator(content, 0, body.length);
        comparator.accept(ByteBuffer.wrap(body, 0, split));
        assertThat(comparator.isEqual()).isEqualTo(split == body.length && flippedIndex < 0);
        comparator.accept(ByteBuffer.wrap(body, split, body.length - split));
        assertThat(comparator.isEqual()).isEqualTo(flippedIndex < 0);
      }
    }
  }

  private static void acknowledgeRequest(DataSet dataSet, Request request) {
    if (request instanceof WriteRequest write) {
      HttpRequest http = write.createRequest();
      if (http.method().equals("DELETE")) {
        dataSet.table.acknowledgeDelete(write.key);
      } else {
        dataSet.table.acknowledgePut(write.key, Etag.compute(http.payload().body()));
      }
    }
  }

  private static DataSet createDataSet(
      int initialCount, int maxCount, NameOrder order, SizeDistribution sizes) {
    return new DataSet(
        new DataSetSpec("run/", 1, initialCount, maxCount, 30, order, sizes), new Findings());
  }
}
