package dev.tessera.loadtest.chaos;

import java.util.List;

/**
 * One injected fault. Its observation period runs from {@code startEpochMillis} to {@code
 * endEpochMillis}, and includes the recovery.
 *
 * @param healEpochMillis when the nodes were resumed, or their restart began
 * @param readyEpochMillis when the cluster had full redundancy again
 * @param violations the checker's violations in the observation period
 */
public record Injection(
    Fault fault,
    List<String> nodes,
    long startEpochMillis,
    long healEpochMillis,
    long readyEpochMillis,
    long endEpochMillis,
    long violations) {}
