package dev.tessera.loadtest.driver;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** A server process on this machine, with its Prometheus endpoint if it has one. */
public record ServerProcess(String name, String role, long pid, @Nullable URI metricsUrl) {}
