package dev.tessera.loadtest.chaos;

import java.util.List;

/**
 * One injected fault.
 *
 * @param healEpochMillis when the nodes were resumed, or their restart began
 * @param readyEpochMillis when the cluster had full redundancy again
 * @param violations the checker's violations from the start until latency was normal again
 */
public record Injection(
    Fault fault,
    List<String> nodes,
    long startEpochMillis,
    long healEpochMillis,
    long readyEpochMillis,
    long violations) {}
