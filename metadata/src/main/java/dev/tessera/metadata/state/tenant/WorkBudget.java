package dev.tessera.metadata.state.tenant;

/** The rows that one batch may still count or purge. Its limits are part of the log format. */
final class WorkBudget {
  private static final int MAX_BYTES = 1 << 20;

  private int rowCount;
  private long byteCount = MAX_BYTES;

  WorkBudget(int rowCount) {
    this.rowCount = rowCount;
  }

  int getRowCount() {
    return byteCount > 0 ? rowCount : 0;
  }

  void chargeRows(int chargedRowCount, long chargedByteCount) {
    rowCount -= chargedRowCount;
    byteCount -= chargedByteCount;
  }
}
