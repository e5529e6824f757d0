package dev.tessera.node;

import com.sun.management.OperatingSystemMXBean;
import dev.tessera.command.config.Converters;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The sizes of a gateway or storage node. */
final class CapacityOptions {
  /** A gateway's index takes 1/45 of the cache size, and so at most about a third of the heap. */
  private static final int MAX_CACHE_TO_HEAP_RATIO = 16;

  @Option(
      names = "--threads",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Event loop threads.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Cache memory outside the Java heap. Default: half of the maximum heap size.")
  long cacheBytes = Runtime.getRuntime().maxMemory() / 2;

  void validateOptions(CommandSpec spec) {
    String error =
        findCacheError(
            cacheBytes,
            Runtime.getRuntime().maxMemory(),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    if (error != null) {
      throw new ParameterException(spec.commandLine(), error);
    }
  }

  /** Returns why a node cannot fill a cache of {@code cacheBytes}, or null. */
  static @Nullable String findCacheError(long cacheBytes, long heapBytes, long memoryBytes) {
    if (cacheBytes < 16 << 20) {
      return "cache-size must be at least 16MiB";
    } else if (cacheBytes / MAX_CACHE_TO_HEAP_RATIO > heapBytes) {
      return "cache-size=%dMiB exceeds %d times the maximum heap of %dMiB, which holds the cache's index. Lower it, or raise -Xmx in TESSERA_JAVA_OPTS"
          .formatted(cacheBytes >> 20, MAX_CACHE_TO_HEAP_RATIO, heapBytes >> 20);
    } else if (cacheBytes > Math.max(heapBytes / 2, memoryBytes - heapBytes)) {
      return "cache-size=%dMiB and the maximum heap of %dMiB exceed the %dMiB of memory of this machine or container"
          .formatted(cacheBytes >> 20, heapBytes >> 20, memoryBytes >> 20);
    }
    return null;
  }
}
