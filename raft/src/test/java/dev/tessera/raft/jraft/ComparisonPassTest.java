package dev.tessera.raft.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.store.PageHasher.PageDigest;
import dev.tessera.raft.jraft.ComparisonEntry.PassResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComparisonPassTest {
  private static final PassResult AGREEMENT = new PassResult(List.of(), false);
  private static final PassResult NO_MAJORITY = new PassResult(List.of(), true);

  private final ComparisonPass pass = new ComparisonPass();

  @Test
  void ignoresADifferenceThatASecondHashDoesNotShow() {
    assertThat(pass.addPage(createReports("aab", ""))).isNull();
    assertThat(pass.addPage(createReports("ccc", ""))).isEqualTo(AGREEMENT);
  }

  @Test
  void outvotesAStoreOnlyAfterTheLastPage() {
    pass.addPage(createReports("aab", "m"));
    assertThat(pass.getStartKey()).isEmpty();
    assertThat(pass.addPage(createReports("aab", "m"))).isNull();

    assertThat(pass.addPage(createReports("ccc", "")))
        .isEqualTo(new PassResult(List.of(2L), false));
  }

  @Test
  void takesHalfOfTheVotersForNoMajority() {
    pass.addPage(createReports("aabc", ""));

    assertThat(pass.addPage(createReports("aabc", ""))).isEqualTo(NO_MAJORITY);
  }

  @Test
  void continuesAtTheLowestEndKey() {
    List<PageReport> reports =
        List.of(createReport(0, 'a', "m"), createReport(1, 'a', "m"), createReport(2, 'b', ""));
    pass.addPage(reports);

    assertThat(pass.addPage(reports)).isNull();
    assertThat(pass.getStartKey()).asString().isEqualTo("m");
  }

  @Test
  void startsAgainWhenAStoreIsReplaced() {
    pass.addPage(createReports("aab", "m"));
    pass.addPage(createReports("aab", "m"));
    List<PageReport> reports =
        List.of(createReport(7, 'c', ""), createReport(1, 'c', ""), createReport(2, 'c', ""));

    assertThat(pass.addPage(reports)).isNull();
    assertThat(pass.getStartKey()).isEmpty();
    assertThat(pass.addPage(reports)).isEqualTo(AGREEMENT);
  }

  /** Returns one report for each character of {@code hashes}, with its index as the store ID. */
  private static List<PageReport> createReports(String hashes, String endKey) {
    return IntStream.range(0, hashes.length())
        .mapToObj(index -> createReport(index, hashes.charAt(index), endKey))
        .toList();
  }

  private static PageReport createReport(int storeId, char hash, String endKey) {
    return new PageReport(
        TestNode.GROUP,
        1,
        storeId,
        storeId,
        new PageDigest(new byte[] {(byte) hash}, endKey.getBytes(UTF_8)));
  }
}
