package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each {@link SmallHeapScenario} in a JVM whose heap is smaller than the scenario's rows. */
class SmallHeapTest {
  @Test
  void rewritesLargeObjectsWithinTheHeapBeforeAnUpgradeIsFinalized(@TempDir Path directory)
      throws Exception {
    finishesWithinTheHeap(SmallHeapScenario.REWRITE_BEFORE_WIRE_VERSION_3, directory);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "REWRITE_BEFORE_WIRE_VERSION_3")
  void finishesWithinTheHeap(SmallHeapScenario scenario, @TempDir Path directory) throws Exception {
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapScenario.class.getName(),
                scenario.name(),
                directory.resolve("store").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(10, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
