package dev.tessera.loadtest.chaos;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One injected fault.
 *
 * @param step the step that was interrupted; null for a single fault, or if it was not reached
 * @param healEpochMillis when the nodes were resumed, or their restart began
 * @param readyEpochMillis when the cluster had full redundancy again
 * @param violations the checker's violations from the start until latency was normal again
 * @param stolenCores the mean number of cores that a hypervisor withheld in that time
 * @param longestSyncMillis the slowest of the injector's own writes to the cluster's disk in that
 *     time
 */
public record Injection(
    Fault fault,
    List<String> nodes,
    @Nullable FaultStep step,
    long startEpochMillis,
    long healEpochMillis,
    long readyEpochMillis,
    long violations,
    double stolenCores,
    double longestSyncMillis) {}
