package dev.tessera.simulation.mutant;

import java.util.List;

/** The rules that the current thread's run omits. Only patched copies of production classes ask. */
public final class RemovedRules {
  static final ScopedValue<List<String>> CURRENT_NAMES = ScopedValue.newInstance();

  private RemovedRules() {}

  public static boolean contains(String ruleName) {
    return CURRENT_NAMES.get().contains(ruleName);
  }
}
