package dev.tessera.s3.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The resolution of the times in {@link TcpInfo}, which is 1 to 10 ms. */
final class KernelTick {
  private static final int CLOCK_MONOTONIC_COARSE = 6;

  static final long NANOS = readResolutionNanos();

  private KernelTick() {}

  @SuppressWarnings("restricted")
  private static long readResolutionNanos() {
    Linker linker = Linker.nativeLinker();
    MethodHandle getResolution =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("clock_getres"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment timespec = arena.allocate(JAVA_LONG, 2);
      if ((int) getResolution.invokeExact(CLOCK_MONOTONIC_COARSE, timespec) == 0) {
        return timespec.getAtIndex(JAVA_LONG, 1);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("clock_getres cannot be called", failure);
    }
    throw new IllegalStateException("The kernel has no CLOCK_MONOTONIC_COARSE");
  }
}
