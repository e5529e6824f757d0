package dev.tessera.raft.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.store.PageHasher.PageDigest;
import dev.tessera.raft.jraft.ComparisonEntry.PassResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ComparisonPassTest {
  private final ComparisonPass pass = new ComparisonPass();

  @Test
  void ignoresADifferenceThatASecondHashDoesNotShow() {
    assertThat(pass.addPage(createReports("aab", ""))).isNull();
    assertThat(pass.addPage(createReports("ccc", "")))
        .isEqualTo(new PassResult(List.of(0L, 1L, 2L), List.of()));
  }

  @Test
  void outvotesAStoreOnlyAfterTheLastPage() {
    pass.addPage(createReports("aab", "m"));
    assertThat(pass.getStartKey()).isEmpty();
    assertThat(pass.addPage(createReports("aab", "m"))).isNull();

    assertThat(pass.addPage(createReports("ccc", "")))
        .isEqualTo(new PassResult(List.of(0L, 1L), List.of(2L)));
  }

  @Test
  void takesHalfOfTheVotersForNoMajority() {
    pass.addPage(createReports("aabc", ""));

    assertThat(pass.addPage(createReports("aabc", "")))
        .isEqualTo(new PassResult(List.of(), List.of(0L, 1L, 2L, 3L)));
  }

  @Test
  void countsNoCopyTowardAMajority() {
    pass.addPage(createReports("aAb", ""));

    assertThat(pass.addPage(createReports("aAb", "")))
        .isEqualTo(new PassResult(List.of(), List.of(0L, 1L, 2L)));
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
    assertThat(pass.addPage(reports)).isEqualTo(new PassResult(List.of(7L, 1L, 2L), List.of()));
  }

  @Test
  void anotherLeaderContinuesAndOutvotesWithTheSameStores() {
    pass.addPage(createReports("aaa", "m"));
    ComparisonPass continued = new ComparisonPass(pass.getCursor());
    assertThat(continued.getStartKey()).asString().isEqualTo("m");

    continued.addPage(createReports("aab", "n"));
    continued.addPage(createReports("aab", "n"));

    assertThat(continued.getCursor()).isNull();
    assertThat(continued.addPage(createReports("ccc", "")))
        .isEqualTo(new PassResult(List.of(0L, 1L), List.of(2L)));
  }

  @Test
  void continuesAfterAStoreIsReopenedWhileAllPagesAreEqual() {
    ComparisonPass continued = createPassWithReopenedStore();

    assertThat(continued.addPage(createReports("ccc", "")))
        .isEqualTo(new PassResult(List.of(0L, 1L, 2L), List.of()));
  }

  @Test
  void outvotesNoStoreAndVerifiesNoCopyWithThePagesOfOtherStores() {
    ComparisonPass withDifference = createPassWithReopenedStore();
    ComparisonPass withCopy = createPassWithReopenedStore();

    withDifference.addPage(createReports("ccd", ""));

    assertThat(withDifference.addPage(createReports("ccd", ""))).isNull();
    assertThat(withDifference.getStartKey()).isEmpty();
    assertThat(withCopy.addPage(createReports("ccC", ""))).isNull();
    assertThat(withCopy.getStartKey()).isEmpty();
  }

  /** The pass has also changed its leader since the store was reopened. */
  private static ComparisonPass createPassWithReopenedStore() {
    ComparisonPass first =
        new ComparisonPass(new ComparisonCursor("m".getBytes(UTF_8), List.of(7L, 1L, 2L)));
    first.addPage(createReports("bbb", "n"));
    assertThat(first.getStartKey()).asString().isEqualTo("n");
    return new ComparisonPass(first.getCursor());
  }

  /** Returns one report for each character of {@code hashes}, with its index as the store ID. */
  private static List<PageReport> createReports(String hashes, String endKey) {
    return IntStream.range(0, hashes.length())
        .mapToObj(index -> createReport(index, hashes.charAt(index), endKey))
        .toList();
  }

  /** An uppercase {@code hash} is that of a copy. */
  private static PageReport createReport(int storeId, char hash, String endKey) {
    return new PageReport(
        TestNode.GROUP,
        1,
        storeId,
        storeId,
        Character.isUpperCase(hash),
        new PageDigest(new byte[] {(byte) Character.toLowerCase(hash)}, endKey.getBytes(UTF_8)));
  }
}
