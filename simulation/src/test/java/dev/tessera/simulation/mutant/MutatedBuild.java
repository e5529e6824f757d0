package dev.tessera.simulation.mutant;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.blob.store.BlobErasureSimulation;
import dev.tessera.blob.store.DigestSimulation;
import dev.tessera.simulation.KeyRotationSimulation;
import dev.tessera.simulation.Scenario;
import dev.tessera.simulation.Simulation;
import dev.tessera.simulation.blob.ReconcilerSimulation;
import dev.tessera.simulation.disk.DiskSimulation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A copy of the production classes in which every {@link Rule} can be removed, and a copy of the
 * simulation that runs on them. All patches go into one build, so that all mutants share one
 * compilation and one warm-up of the JIT compiler.
 */
final class MutatedBuild extends ClassLoader {
  private static final List<Path> SOURCE_DIRECTORIES =
      List.of(
          Path.of("../metadata/src/main/java"),
          Path.of("../raft/src/main/java"),
          Path.of("../blob/src/main/java"),
          Path.of("../coordinator/src/main/java/dev/tessera/coordinator/placement"),
          Path.of("../witness/src/main/java"),
          Path.of("../gateway/src/main/java/dev/tessera/gateway/metadata"),
          Path.of("../gateway/src/main/java/dev/tessera/gateway/pool"));
  private static final Pattern COPIED_CLASS_NAMES =
      Pattern.compile(
          "dev\\.tessera\\.(raft|blob|coordinator|metadata|witness|gateway|simulation)\\.(?!mutant\\.).*");

  private record Edit(Rule rule, int start, int end, String replacement) {}

  private final Path outputDirectory;

  /** Patches and compiles the sources. It fails if a patch no longer matches. */
  MutatedBuild(List<Rule> rules, Path outputDirectory) throws IOException {
    super(MutatedBuild.class.getClassLoader());
    this.outputDirectory = outputDirectory;
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-d",
                outputDirectory.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    for (String className :
        rules.stream()
            .flatMap(rule -> rule.getPatches().stream())
            .map(Patch::className)
            .distinct()
            .toList()) {
      String source = patchSource(rules, className, Files.readString(findSource(className)));
      arguments.add(
          Files.writeString(outputDirectory.resolve(className + ".java"), source).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(
          "The patched sources do not compile:\n" + errors.toString(UTF_8));
    }
  }

  /** Runs one seed without {@code removedRules}, and returns its violation or null. */
  String findViolation(List<Rule> removedRules, Scenario scenario, long seed) {
    return invokeSimulation(
        removedRules,
        seed,
        () ->
            loadClass(Simulation.class.getName())
                .getMethod("findViolation", long.class, String.class)
                .invoke(null, seed, scenario.name()));
  }

  /** Like {@link #findViolation}, for the {@link ReconcilerSimulation}. */
  String findReconcilerViolation(List<Rule> removedRules, long seed) {
    return invokeSimulation(
        removedRules,
        seed,
        () ->
            loadClass(ReconcilerSimulation.class.getName())
                .getMethod("findViolation", long.class)
                .invoke(null, seed));
  }

  /** Like {@link #findViolation}, for the {@link DigestSimulation}. */
  String findDigestViolation(List<Rule> removedRules, long seed, Path directory) {
    return invokeSimulation(
        removedRules,
        seed,
        () ->
            loadClass(DigestSimulation.class.getName())
                .getMethod("findViolation", long.class, Path.class)
                .invoke(null, seed, directory));
  }

  /** Like {@link #findViolation}, for the {@link BlobErasureSimulation}. */
  String findBlobErasureViolation(List<Rule> removedRules, long seed, Path directory) {
    return invokeSimulation(
        removedRules,
        seed,
        () ->
            loadClass(BlobErasureSimulation.class.getName())
                .getMethod("findViolation", long.class, Path.class)
                .invoke(null, seed, directory));
  }

  /** Like {@link #findViolation}, for the {@link KeyRotationSimulation}. */
  String findKeyRotationViolation(List<Rule> removedRules, long seed) {
    return invokeSimulation(
        removedRules,
        seed,
        () ->
            loadClass(KeyRotationSimulation.class.getName())
                .getMethod("findViolation", long.class)
                .invoke(null, seed));
  }

  /** Like {@link #findViolation}, for the {@link DiskSimulation}. */
  String findDiskViolation(List<Rule> removedRules, long seed) {
    return invokeSimulation(
        removedRules,
        seed,
        () ->
            loadClass(DiskSimulation.class.getName())
                .getMethod("findViolation", long.class)
                .invoke(null, seed));
  }

  private static String invokeSimulation(
      List<Rule> removedRules,
      long seed,
      ScopedValue.CallableOp<Object, ReflectiveOperationException> run) {
    try {
      return (String)
          ScopedValue.where(
                  RemovedRules.CURRENT_NAMES, removedRules.stream().map(Rule::name).toList())
              .call(run);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(
          "The run of seed=" + seed + " without rules=" + removedRules + " failed", exception);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!COPIED_CLASS_NAMES.matcher(name).matches()) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    String fileName = name.replace('.', '/') + ".class";
    Path patched = outputDirectory.resolve(fileName);
    try (InputStream input =
        Files.exists(patched)
            ? Files.newInputStream(patched)
            : getParent().getResourceAsStream(fileName)) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  private static Path findSource(String className) throws IOException {
    for (Path directory : SOURCE_DIRECTORIES) {
      try (Stream<Path> files = Files.walk(directory)) {
        Optional<Path> source = files.filter(file -> file.endsWith(className + ".java")).findAny();
        if (source.isPresent()) {
          return source.get();
        }
      }
    }
    throw new IllegalStateException("No source has className=" + className + "; update its rules");
  }

  private static String patchSource(List<Rule> rules, String className, String source) {
    List<Edit> edits = new ArrayList<>();
    for (Rule rule : rules) {
      rule.getPatches().stream()
          .filter(patch -> patch.className().equals(className))
          .forEach(patch -> edits.add(locatePatch(rule, patch, source)));
    }
    edits.sort(Comparator.comparingInt(Edit::start));
    StringBuilder patched = new StringBuilder();
    int position = 0;
    for (Edit edit : edits) {
      if (edit.start() < position) {
        throw new IllegalStateException("A patch of rule=" + edit.rule() + " overlaps another");
      }
      patched.append(source, position, edit.start()).append(edit.replacement());
      position = edit.end();
    }
    return patched.append(source, position, source.length()).toString();
  }

  private static Edit locatePatch(Rule rule, Patch patch, String source) {
    String pattern =
        patch
            .original()
            .replace(" ", "")
            .chars()
            .mapToObj(character -> Pattern.quote(Character.toString(character)))
            .collect(Collectors.joining("\\s*"));
    List<MatchResult> matches = Pattern.compile(pattern).matcher(source).results().toList();
    if (matches.size() != 1) {
      throw new IllegalStateException(
          "rule=%s has matchCount=%d, expected 1, for %s; update the rule"
              .formatted(rule, matches.size(), patch));
    }
    MatchResult match = matches.getFirst();
    String condition = "%s.contains(\"%s\")".formatted(RemovedRules.class.getName(), rule);
    return new Edit(
        rule,
        match.start(),
        match.end(),
        patch.replacement().replace("$OFF", condition).replace("$0", match.group()));
  }
}
