package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.blob.DiskSettings;
import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.command.config.ConfigOption;
import dev.tessera.command.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;

class DiskOptionsTest {
  @TempDir Path root;

  @Command
  static final class Parent {
    @Mixin ConfigOption config = new ConfigOption();
    @Mixin DiskOptions disks = new DiskOptions();
  }

  private static DiskSettings parseSettings(Map<String, String> environment, String... arguments) {
    Parent parent = new Parent();
    CommandLine command = new CommandLine(parent);
    command.parseArgs(arguments);
    Settings.applyTo(command, environment, _ -> false);
    parent.disks.validateOptions(command.getCommandSpec());
    return parent.disks.createSettings();
  }

  private DiskSettings parseFile(String content) throws IOException {
    return parseSettings(
        Map.of(), "--config=" + Files.writeString(root.resolve("storage.toml"), content));
  }

  private void createFile(String directory, String name) throws IOException {
    Files.createFile(Files.createDirectories(root.resolve(directory)).resolve(name));
  }

  @Test
  void readsAListFromAFileFlagsAndTheEnvironment() throws IOException {
    List<Path> expected = List.of(root.resolve("a"), root.resolve("b"));

    assertThat(parseFile("data-dir = ['a', 'b/']").dataDirectories()).isEqualTo(expected);
    assertThat(
            parseSettings(Map.of(), "--data-dir=" + root + "/a", "--data-dir=" + root + "/b")
                .dataDirectories())
        .isEqualTo(expected);
    assertThat(
            parseSettings(Map.of("TESSERA_DATA_DIR", root + "/a, " + root + "/b"))
                .dataDirectories())
        .isEqualTo(expected);
  }

  @Test
  void keepsTheCommaOfAnExistingDirectory() throws IOException {
    createFile("a,b", "identity");

    assertThat(parseFile("data-dir = 'a,b'").dataDirectories())
        .containsExactly(root.resolve("a,b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "['a', '']", "['a', 'a/']", "['a', 'a/b']"})
  void rejectsEmptyRepeatedAndNestedDirectories(String list) {
    assertThatThrownBy(() -> parseFile("data-dir = " + list))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining("data-dir");
  }

  @Test
  void findsTheIdentityOnASwappedDisk() throws IOException {
    createFile("a", DiskLabel.FILE_NAME);
    createFile("b", "identity");

    assertThat(parseFile("data-dir = ['a', 'b']").nodeDirectory()).isEqualTo(root.resolve("b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", DiskLabel.FILE_NAME})
  void startsNoNewNodeInAnEmptyMountPointBesideTheDisksOfOne(String fileName) throws IOException {
    createFile("a", fileName);

    assertThatThrownBy(() -> parseFile("metadata-dir = 'ssd'\ndata-dir = ['a']"))
        .hasMessageContaining("has no node");
    assertThat(root.resolve("ssd")).doesNotExist();
  }
}
