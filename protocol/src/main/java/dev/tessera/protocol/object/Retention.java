package dev.tessera.protocol.object;

/** A period in which a version cannot be removed. */
public record Retention(Mode mode, long retainUntilMillis) {
  /** Who can end the period early. The order is stored. */
  public enum Mode {
    /** A request that may bypass it. */
    GOVERNANCE,
    /** Nobody. */
    COMPLIANCE
  }
}
