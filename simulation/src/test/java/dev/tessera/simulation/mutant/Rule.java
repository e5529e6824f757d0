package dev.tessera.simulation.mutant;

import dev.tessera.simulation.Invariant;
import dev.tessera.simulation.Scenario;
import java.util.List;

/** A rule of the protocol, and the source patches that remove it. Its name is unique. */
interface Rule {
  String name();

  List<Patch> getPatches();

  /** Without {@code rules}, some run of {@code scenario} violates {@code invariant}. */
  record Mutant(List<Rule> rules, Scenario scenario, Invariant invariant) {
    Mutant(Rule rule, Scenario scenario, Invariant invariant) {
      this(List.of(rule), scenario, invariant);
    }
  }

  /** A rule whose removal alone violates nothing, for {@code reason}. */
  record RedundantRule(Rule rule, Scenario scenario, String reason) {}

  /** The rules of one mechanism, and what their removal must show. */
  record Area(List<Rule> rules, List<Mutant> mutants, List<RedundantRule> redundantRules) {}
}
