package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.workload.RequestSource;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A class of traffic, which has its own threads, connections and statistics.
 *
 * @param sourceFactory returns the source of one event loop, given that loop's random generator
 */
public record TrafficSpec(
    String name,
    Pace pace,
    RetryPolicy retryPolicy,
    Function<RandomGenerator, RequestSource> sourceFactory) {}
