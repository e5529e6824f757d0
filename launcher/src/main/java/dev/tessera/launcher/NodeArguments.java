package dev.tessera.launcher;

import com.sun.management.OperatingSystemMXBean;
import dev.tessera.command.config.Converters;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Builds each local node's command line, dividing the machine's cores and memory among them. */
final class NodeArguments {
  private static final long MIB = 1 << 20;
  private static final long MIN_CACHE_MIB = 64;
  private static final long MAX_CACHE_MIB = 8192;
  private static final Pattern MAX_HEAP_FLAG = Pattern.compile("-xmx(\\d{1,9})([mg])");
  private static final Pattern COLLECTOR_FLAG = Pattern.compile("-XX:\\+Use\\w+GC");
  private static final long MIN_LARGE_SHARE_MIB = 8192;

  /**
   * The JVM rejects two collectors or inconsistent heap sizes, so a user's flag replaces its group.
   */
  private static final List<Pattern> EXCLUSIVE_FLAG_GROUPS =
      List.of(
          COLLECTOR_FLAG,
          Pattern.compile("-(XX:AOT|XX:SharedArchive|Xshare).*"),
          Pattern.compile("-Xm[snx].*|-XX:SoftMaxHeapSize=.*"));

  /** A witness table, on a witness or on a storage node that stands in for one, and some slack. */
  private static final long HEAP_MIB_PER_GROUP = 48;

  @Option(
      names = "--cores",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Cores to size the nodes for.")
  int coreCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Converters.Size.class,
      description = "Memory to size the nodes for. Default: that of the machine.")
  @Nullable Long memoryBytes;

  @Option(
      names = "--node-flag",
      paramLabel = "ROLE:FLAG",
      description =
          "Extra flag for the nodes of a role that this command starts, such as gateway:--access-log.")
  @Nullable List<String> nodeFlags;

  @Option(
      names = "--jvm-flag",
      paramLabel = "ROLE:FLAG",
      description = "Extra JVM option, such as gateway:-Xmx512m.")
  @Nullable List<String> jvmFlags;

  void validateOptions(CommandSpec spec) {
    Stream.of(nodeFlags, jvmFlags)
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .forEach(flag -> {
          if (Arrays.stream(Role.values())
              .noneMatch(role -> flag.startsWith(ClusterLayout.formatRole(role) + ":-"))) {
            throw new ParameterException(
                spec.commandLine(),
                "'" + flag + "' is not ROLE:FLAG, such as gateway:--access-log");
          }
        });
  }

  /** Returns the arguments of the {@code java} command. */
  List<String> buildArguments(ClusterDirectory directory, ClusterLayout layout, Member member) {
    Path jar = Path.of(System.getProperty("java.class.path")).toAbsolutePath();
    List<String> arguments = new ArrayList<>(List.of("@" + jar.resolveSibling("jvm.options")));
    arguments.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    arguments.addAll(buildJvmFlags(layout, member.role()));
    List<String> userFlags = selectFlags(jvmFlags, member.role());
    findAotCache(jar, member.role(), Stream.concat(arguments.stream(), userFlags.stream()))
        .ifPresent(file -> arguments.add("-XX:AOTCache=" + file));
    for (Pattern flagGroup : EXCLUSIVE_FLAG_GROUPS) {
      if (userFlags.stream().anyMatch(flagGroup.asMatchPredicate())) {
        arguments.removeIf(flagGroup.asMatchPredicate());
      }
    }
    arguments.addAll(userFlags);
    arguments.addAll(List.of("-jar", jar.toString(), ClusterLayout.formatRole(member.role())));
    // A later flag replaces an earlier one of the same name.
    Map<String, String> flagsByName = new LinkedHashMap<>();
    Stream.concat(
            buildNodeFlags(directory, layout, member).stream(),
            selectFlags(nodeFlags, member.role()).stream())
        .forEach(flag -> flagsByName.put(flag.replaceFirst("=.*", ""), flag));
    arguments.addAll(flagsByName.values());
    return arguments;
  }

  /**
   * Returns the file from {@code bin/create-aot-caches} for the last collector in {@code flags}.
   */
  static Optional<Path> findAotCache(Path jar, Role role, Stream<String> flags) {
    String collector =
        flags.filter(COLLECTOR_FLAG.asMatchPredicate()).reduce("", (_, last) -> last);
    String suffix = collector.equals("-XX:+UseZGC") ? "-zgc.aot" : ".aot";
    return Optional.of(jar.resolveSibling(ClusterLayout.formatRole(role) + suffix))
        .filter(Files::exists);
  }

  private List<String> buildJvmFlags(ClusterLayout layout, Role role) {
    long tablesMib = HEAP_MIB_PER_GROUP * layout.groupCount();
    long shareMib = getMemoryShareMib(layout, role);
    long heapMib =
        switch (role) {
          case COORDINATOR -> 128;
          case WITNESS -> 96 + tablesMib * Math.ceilDiv(layout.getMembers(Role.STORAGE).size(), 3);
          case STORAGE -> Math.clamp(shareMib / 8, 160, 2048) + tablesMib;
          case GATEWAY -> Math.clamp(shareMib / 6, 256, 8192);
        };
    // A witness keeps running while added storage nodes bring more groups.
    long maxHeapMib = role == Role.WITNESS ? Math.max(heapMib, shareMib / 8) : heapMib;
    List<String> flags =
        new ArrayList<>(
            List.of(
                "-Xmx" + maxHeapMib + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(512, heapMib) + "m"));
    // This bounds the threads of the collector, the compiler and the libraries.
    int processorCount =
        switch (role) {
          case GATEWAY -> getThreadCount(layout, role);
          case STORAGE -> coreCount / 5;
          default -> 1;
        };
    flags.add("-XX:ActiveProcessorCount=" + Math.max(2, processorCount));
    // Little survives a young collection, and a growing one would fault on fresh pages under load.
    if (role == Role.GATEWAY && shareMib >= MIN_LARGE_SHARE_MIB) {
      long youngMib = heapMib / 2;
      flags.addAll(
          List.of(
              "-Xms" + (youngMib + 512) + "m",
              "-Xmn" + youngMib + "m",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseTransparentHugePages"));
    }
    // Its pauses are half of G1's, and they set the read p99 (journal/gateway-cpu.md).
    if (role == Role.GATEWAY) {
      flags.addAll(List.of("-XX:+UseParallelGC", "-XX:MaxTenuringThreshold=1"));
    }
    // A blob write waits for all three replicas, so their pauses would add up in its latency.
    if (role == Role.STORAGE && shareMib >= MIN_LARGE_SHARE_MIB) {
      // Touching a larger initial heap would delay each start by 1 s per GiB.
      flags.addAll(
          List.of(
              "-XX:+UseZGC",
              "-Xms256m",
              "-XX:-ZUncommit",
              "-XX:SoftMaxHeapSize=1g",
              "-XX:+AlwaysPreTouch"));
      // Compiled code in huge pages saves about 4% of the CPU time (journal/request-cost.md). The
      // JVM would warn that ZGC's heap gets none, as is the kernel's default for shared memory.
      flags.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=error:stderr"));
    }
    // The page faults of a new table would delay validations. The kernel closes the sockets of a
    // killed process only after it has freed the heap: 30 ms with huge pages, 110 ms without.
    if (role == Role.WITNESS && shareMib >= MIN_LARGE_SHARE_MIB) {
      flags.addAll(
          List.of(
              "-Xms" + heapMib + "m",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseTransparentHugePages",
              "-XX:CompileThresholdScaling=0.1"));
    }
    // Otherwise each of the first 15 pauses copies what the start has allocated.
    if (role == Role.WITNESS) {
      flags.add("-XX:MaxTenuringThreshold=0");
      // Each new table starts a marking cycle, whose remark pause would take over 20 ms.
      flags.add("-XX:-ClassUnloadingWithConcurrentMark");
    }
    if (role == Role.COORDINATOR) {
      flags.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    }
    return flags;
  }

  private List<String> buildNodeFlags(
      ClusterDirectory directory, ClusterLayout layout, Member member) {
    List<String> flags =
        new ArrayList<>(
            List.of(
                "--name=" + member.name(),
                "--zone=" + member.name(),
                "--listen=" + member.formatRpcAddress(),
                "--metrics-listen=" + member.formatMetricsAddress(),
                "--coordinators=" + String.join(",", layout.getCoordinatorAddresses()),
                "--credentials=" + directory.getCredentialsFile()));
    String dataDirectory = "--data-dir=" + directory.getProcess(member).getDataDirectory();
    String threads = "--threads=" + getThreadCount(layout, member.role());
    long shareMib = getMemoryShareMib(layout, member.role());
    // The leader serves most small blobs, so the caches of the three storage nodes do not add up.
    int cacheDivisor = member.role() == Role.GATEWAY ? 8 : shareMib >= MIN_LARGE_SHARE_MIB ? 6 : 16;
    String cacheSize =
        "--cache-size="
            + Math.clamp(shareMib / cacheDivisor, MIN_CACHE_MIB, getMaxCacheMib(member.role()))
            + "MiB";
    flags.addAll(
        switch (member.role()) {
          case COORDINATOR -> List.of(dataDirectory, "--groups=" + layout.groupCount());
          case WITNESS -> List.of();
          case STORAGE -> List.of(dataDirectory, threads, cacheSize);
          case GATEWAY ->
              List.of(
                  "--s3-listen=" + member.formatS3Address(),
                  "--master-keys=" + directory.getMasterKeyFile(),
                  threads,
                  cacheSize);
        });
    return flags;
  }

  /** A node rejects a cache whose index does not fit the heap that the user chose. */
  private long getMaxCacheMib(Role role) {
    long maxMib = MAX_CACHE_MIB;
    for (String flag : selectFlags(jvmFlags, role)) {
      Matcher heap = MAX_HEAP_FLAG.matcher(flag.toLowerCase(Locale.ROOT));
      if (heap.matches()) {
        long heapMib = Long.parseLong(heap.group(1)) * (heap.group(2).equals("g") ? 1024 : 1);
        maxMib = Math.clamp(8 * heapMib, MIN_CACHE_MIB, MAX_CACHE_MIB);
      }
    }
    return maxMib;
  }

  /** Few busy event loops cost less per request than many that sleep between requests. */
  private int getThreadCount(ClusterLayout layout, Role role) {
    return Math.max(
        1, coreCount * (role == Role.GATEWAY ? 8 : 3) / 16 / layout.getMembers(role).size());
  }

  private long getMemoryShareMib(ClusterLayout layout, Role role) {
    long totalBytes =
        memoryBytes != null
            ? memoryBytes
            : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return totalBytes / MIB / layout.getMembers(role).size();
  }

  private static List<String> selectFlags(@Nullable List<String> flags, Role role) {
    String prefix = ClusterLayout.formatRole(role) + ":";
    return flags == null
        ? List.of()
        : flags.stream()
            .filter(flag -> flag.startsWith(prefix))
            .map(flag -> flag.substring(prefix.length()))
            .toList();
  }
}
