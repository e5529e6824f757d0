package dev.tessera.blob.store;

/** Runs the same faults on segments with footers. */
class FooterRecoveryTest extends SegmentRecoveryTest {
  @Override
  boolean usesFooters() {
    return true;
  }
}
