package dev.tessera.node;

import dev.tessera.protocol.cluster.MachineSpeed;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples a node's cores and Raft logs for its heartbeats. The files are in memory, so a read does
 * not block. Confined to one thread.
 */
final class SpeedSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpeedSampler.class);
  private static final Path STAT_FILE = Path.of("/proc/stat");
  private static final Path PROCESS_FILE = Path.of("/proc/self/stat");
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String CORES_FIELD = "Cpus_allowed_list:";

  private final MeterRegistry meters;
  private final LostCpuMeter lostCpu = new LostCpuMeter();
  private volatile int lostCpuPercent;
  private volatile double utilization;
  private boolean canReadCores = true;
  private int coreSetId;
  private long lastSyncCount;
  private double lastSyncTotalMicros;
  private long syncMicros;

  SpeedSampler(MeterRegistry meters) {
    this.meters = meters;
    Gauge.builder("tessera.cpu.lost.ratio", () -> lostCpuPercent / 100.0).register(meters);
  }

  /** Returns the speed since about the last call, without a round trip. */
  MachineSpeed sampleSpeed() {
    if (canReadCores) {
      sampleCores();
    }
    sampleSyncs();
    return new MachineSpeed(coreSetId, lostCpuPercent, syncMicros, 0, lostCpu.getIdleCorePercent());
  }

  /** Returns the share of the cores that was not idle at the last samples. Thread-safe. */
  double getUtilization() {
    return utilization;
  }

  private void sampleCores() {
    try {
      BitSet cores = readCores();
      coreSetId = Objects.hash(Files.readString(BOOT_ID_FILE), cores.toString());
      lostCpu.addSample(
          Files.readAllLines(STAT_FILE),
          cores,
          LostCpuMeter.ProcessTicks.parseLine(
              Files.readString(PROCESS_FILE, StandardCharsets.ISO_8859_1)));
      lostCpuPercent = lostCpu.getPercent();
      utilization = lostCpu.getUtilization();
    } catch (IOException failure) {
      // A lack of file descriptors ends again, and the next sample covers the gap.
      lostCpuPercent = 0;
    } catch (IllegalArgumentException failure) {
      canReadCores = false;
      lostCpuPercent = 0;
      LOGGER.info("The lost CPU time is unknown: {}", failure.toString());
    }
  }

  private static BitSet readCores() throws IOException {
    // The process's name in this file can have any bytes.
    return Files.readAllLines(STATUS_FILE, StandardCharsets.ISO_8859_1).stream()
        .filter(line -> line.startsWith(CORES_FIELD))
        .map(line -> LostCpuMeter.parseCores(line.substring(CORES_FIELD.length())))
        .findAny()
        .orElseThrow(
            () -> new IllegalArgumentException("file=" + STATUS_FILE + " lacks " + CORES_FIELD));
  }

  /** The last mean stays while no sync ends, because the disk may be stalled. */
  private void sampleSyncs() {
    Timer syncs = meters.find("tessera.raft.log.sync").timer();
    if (syncs != null && syncs.count() > lastSyncCount) {
      long count = syncs.count();
      double totalMicros = syncs.totalTime(TimeUnit.MICROSECONDS);
      syncMicros = Math.round((totalMicros - lastSyncTotalMicros) / (count - lastSyncCount));
      lastSyncCount = count;
      lastSyncTotalMicros = totalMicros;
    }
  }
}
