package dev.tessera.loadtest.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Relative frequencies of operations. */
public final class Mix {
  public static final String MAIN =
      "get=45,head=25,conditional-get=12,list=8,put=7,overwrite=2,delete=1";
  private static final int MAX_WEIGHT = 10_000;

  /** Each operation appears as often as its weight. */
  private final List<Operation> operations;

  private final List<Operation> reads;
  private final Map<RequestClass, List<Operation>> operationsByClass =
      new EnumMap<>(RequestClass.class);

  private Mix(List<Operation> operations) {
    this.operations = List.copyOf(operations);
    this.reads = operations.stream().filter(Operation::isRead).toList();
    for (RequestClass requestClass : RequestClass.values()) {
      operationsByClass.put(
          requestClass,
          operations.stream()
              .filter(operation -> operation.getRequestClass() == requestClass)
              .toList());
    }
  }

  /** Parses a list such as {@link #MAIN}. */
  public static Mix parse(String text) {
    Map<String, Operation> operationsByLabel = new LinkedHashMap<>();
    EnumSet.range(Operation.GET, Operation.DELETE)
        .forEach(operation -> operationsByLabel.put(operation.getLabel(), operation));
    List<Operation> operations = new ArrayList<>();
    for (String term : text.split(",", -1)) {
      String[] parts = term.split("=", -1);
      Operation operation = operationsByLabel.get(parts[0]);
      if (operation == null
          || parts.length != 2
          || !parts[1].matches("\\d{1,5}")
          || Integer.parseInt(parts[1]) > MAX_WEIGHT) {
        throw new IllegalArgumentException(
            "mix term '%s' is not OPERATION=WEIGHT with an operation in %s and a weight from 0 to %d"
                .formatted(term, operationsByLabel.keySet(), MAX_WEIGHT));
      }
      operations.addAll(Collections.nCopies(Integer.parseInt(parts[1]), operation));
    }
    if (operations.isEmpty()) {
      throw new IllegalArgumentException("mix '" + text + "' has no positive weight");
    }
    return new Mix(operations);
  }

  Operation drawOperation(RandomGenerator random) {
    return operations.get(random.nextInt(operations.size()));
  }

  double getShare(RequestClass requestClass) {
    return (double) operationsByClass.getOrDefault(requestClass, List.of()).size()
        / operations.size();
  }

  /** Draws within {@code requestClass}, whose share must be positive. */
  Operation drawOperation(RequestClass requestClass, RandomGenerator random) {
    List<Operation> candidates = operationsByClass.getOrDefault(requestClass, List.of());
    return candidates.get(random.nextInt(candidates.size()));
  }

  @Nullable Operation drawRead(RandomGenerator random) {
    return reads.isEmpty() ? null : reads.get(random.nextInt(reads.size()));
  }
}
