package dev.tessera.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.loadtest.data.Catalog;
import dev.tessera.loadtest.data.Etag;
import dev.tessera.loadtest.data.SizeDistribution;
import org.junit.jupiter.api.Test;

/** Exact histories of one key at the boundary between permitted and forbidden answers. */
class CheckerTest {
  private static final int KEY = 0;

  private final Findings findings = new Findings();
  private final Catalog catalog = new Catalog("run/", 30, 1, new SizeDistribution(64, 64, 64, 0));
  private final Checker checker = new Checker(catalog, 1, findings);
  private final KeyTable table = checker.getTable();

  @Test
  void permitsEveryVersionThatOverlapsTheRead() {
    put();
    long startState = table.getState(KEY);
    delete();
    put();
    table.tryBeginPut(KEY);

    for (int value : new int[] {1, Checker.ABSENT, 3, 5}) {
      checker.checkRead(KEY, startState, value, "GET");
    }

    assertFindings();
  }

  @Test
  void forbidsOldVersionOncePendingWriteWasSeen() {
    put();
    table.tryBeginPut(KEY);
    long concurrentStartState = table.getState(KEY);
    read(1);
    read(3);
    checker.checkRead(KEY, concurrentStartState, 1, "GET");
    assertFindings();

    read(1);
    assertFindings(Anomaly.NON_MONOTONIC_READ);
  }

  @Test
  void permitsUnresolvedPutToTakeEffectOnlyOnce() {
    table.tryBeginPut(KEY);
    checker.addUnresolvedWrite(KEY);
    table.acknowledgePut(KEY, checker.getEtag(KEY, 1));
    put();
    read(1);
    read(1);
    assertFindings(Anomaly.LATE_WRITE);

    read(3);
    assertFindings(Anomaly.NON_MONOTONIC_READ);

    delete();
    read(1);
    assertFindings(Anomaly.RESURRECTION);
  }

  @Test
  void permitsAbandonedDeleteToTakeEffectAfterLaterPut() {
    put();
    table.tryBeginDelete(KEY);
    checker.addUnresolvedWrite(KEY);
    table.abandonWrite(KEY);
    read(1);
    put();
    read(Checker.ABSENT);
    assertFindings(Anomaly.LATE_WRITE);

    put();
    read(Checker.ABSENT);
    assertFindings(Anomaly.LOST_WRITE);
  }

  @Test
  void unresolvedWriteExcusesNoOtherVersion() {
    put();
    table.tryBeginPut(KEY);
    checker.addUnresolvedWrite(KEY);
    table.acknowledgePut(KEY, checker.getEtag(KEY, 3));

    read(1);

    assertFindings(Anomaly.STALE_READ);
  }

  @Test
  void identifiesVersionsOfEqualSizeByEtag() {
    put();
    put();
    long state = table.getState(KEY);

    assertThat(
            checker.identifyVersion(
                KEY, state, Etag.compute(catalog.getContent(KEY, 1).generate()), 64))
        .isEqualTo(1);
    assertThat(checker.identifyVersion(KEY, state, checker.getEtag(KEY, 3), 64)).isEqualTo(3);
    assertThat(checker.identifyVersion(KEY, state, checker.getEtag(KEY, 3), 63))
        .isEqualTo(Checker.UNKNOWN_VERSION);
    assertThat(checker.identifyVersion(KEY, state, Etag.parse("\"x\""), 64))
        .isEqualTo(Checker.UNKNOWN_VERSION);
  }

  private void put() {
    assertThat(table.tryBeginPut(KEY)).isTrue();
    table.acknowledgePut(
        KEY, checker.getEtag(KEY, KeyState.getNextPutVersion(table.getState(KEY))));
  }

  private void delete() {
    assertThat(table.tryBeginDelete(KEY)).isTrue();
    table.acknowledgeDelete(KEY);
  }

  private void read(int value) {
    checker.checkRead(KEY, table.getState(KEY), value, "GET");
  }

  private void assertFindings(Anomaly... expected) {
    assertThat(findings.drain().examples())
        .extracting(Findings.Finding::anomaly)
        .containsExactly(expected);
  }
}
