package dev.tessera.loadtest.chaos;

/** Whether the clients' history is consistent with one promise. */
public record Verdict(String promise, Outcome outcome, String evidence) {
  /** The result for one promise. */
  public enum Outcome {
    PASS,
    FAIL,
    NOT_EXERCISED
  }

  static Verdict of(String promise, boolean isExercised, boolean isBroken, String evidence) {
    if (isBroken) {
      return new Verdict(promise, Outcome.FAIL, evidence);
    }
    return new Verdict(promise, isExercised ? Outcome.PASS : Outcome.NOT_EXERCISED, evidence);
  }
}
