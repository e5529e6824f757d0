package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Kills, pauses and wipes one machine after every step of every procedure. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
  private static final int SEEDS_PER_CASE = Integer.getInteger("simulation.seedsPerCase", 3);

  @ParameterizedTest
  @FieldSource("dev.tessera.simulation.RecoveryCase#ALL")
  void servesAndFinishesTheProcedure(RecoveryCase recoveryCase) {
    for (long round = 0; round < SEEDS_PER_CASE; round++) {
      long seed = round * RecoveryCase.ALL.size() + RecoveryCase.ALL.indexOf(recoveryCase);
      assertThat(
              Simulation.runSeed(seed, Scenario.RECOVERY, Boolean.getBoolean("simulation.trace"))
                  .violation())
          .as("seed=%d %s", seed, recoveryCase)
          .isNull();
    }
  }
}
