package dev.tessera.protocol.object;

/**
 * The times that gateways send as the {@code Last-Modified} of one object. Of these, date
 * conditions accept only the second of {@code maxMillis}, which no earlier content has had.
 */
public record DateRange(long minMillis, long maxMillis) {
  /**
   * Returns the latest time that a gateway may send while the date limit of the object's group is
   * {@code limitMillis}. It never falls as the limit rises.
   */
  public long selectMillis(long limitMillis) {
    return Math.max(minMillis, Math.min(maxMillis, limitMillis));
  }
}
