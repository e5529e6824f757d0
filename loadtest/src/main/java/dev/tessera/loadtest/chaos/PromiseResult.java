package dev.tessera.loadtest.chaos;

/** Whether the clients' history is consistent with one promise. */
public record PromiseResult(String promise, Outcome outcome, String evidence) {
  /** The result for one promise. */
  public enum Outcome {
    PASS,
    FAIL,
    NOT_EXERCISED
  }

  static PromiseResult of(String promise, boolean isExercised, boolean isBroken, String evidence) {
    if (isBroken) {
      return new PromiseResult(promise, Outcome.FAIL, evidence);
    }
    return new PromiseResult(promise, isExercised ? Outcome.PASS : Outcome.NOT_EXERCISED, evidence);
  }
}
