package dev.tessera.gateway.metadata;

import java.util.Map;

/** The groups' clocks when a request's last byte arrived. A write expires a fixed time later. */
public record WriteDeadline(Map<Integer, Long> groupClocks) {}
