package dev.tessera.cli.load;

import dev.tessera.loadtest.chaos.Fault;
import dev.tessera.loadtest.chaos.FaultStep;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Cycles through the steps of each fault from a random one, so that repetitions cover them all. */
final class StepSelector {
  private final List<FaultStep> allowedSteps;
  private final RandomGenerator random;
  private final Map<Fault, Integer> lastIndexes = new EnumMap<>(Fault.class);

  StepSelector(List<FaultStep> allowedSteps, RandomGenerator random) {
    this.allowedSteps = allowedSteps;
    this.random = random;
  }

  /** Returns the allowed steps of {@code fault}. */
  List<FaultStep> getSteps(Fault fault) {
    return fault.getSteps().stream().filter(allowedSteps::contains).toList();
  }

  Optional<FaultStep> chooseStep(Fault fault) {
    List<FaultStep> steps = getSteps(fault);
    if (steps.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        steps.get(
            lastIndexes.compute(
                fault,
                (_, last) ->
                    last == null ? random.nextInt(steps.size()) : (last + 1) % steps.size())));
  }
}
