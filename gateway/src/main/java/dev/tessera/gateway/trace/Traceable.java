package dev.tessera.gateway.trace;

import org.jspecify.annotations.Nullable;

/** A caller of the cluster clients, which record the called nodes and the retries in its trace. */
public interface Traceable {
  /** Callable from any thread. */
  default @Nullable RequestTrace getTrace() {
    return null;
  }
}
