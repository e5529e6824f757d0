package dev.tessera.simulation.mutant;

/**
 * Replaces {@code original}, which occurs once in the class if white space is ignored. In {@code
 * replacement}, {@code $OFF} is true while the rule is removed, and {@code $0} is the original
 * text.
 */
record Patch(String className, String original, String replacement) {
  static Patch replaceValue(String className, String expression, String mutatedExpression) {
    return new Patch(className, expression, "($OFF ? " + mutatedExpression + " : $0)");
  }

  static Patch skipStatement(String className, String statementStart) {
    return new Patch(className, statementStart, "if (!$OFF) $0");
  }
}
