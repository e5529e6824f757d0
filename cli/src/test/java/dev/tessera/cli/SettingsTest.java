package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.command.config.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SettingsTest {
  @TempDir Path directory;
  final StringWriter errors = new StringWriter();

  Path writeConfig(String text) throws IOException {
    return Files.writeString(directory.resolve("node.toml"), text);
  }

  int runCommand(Map<String, String> environment, String... arguments) {
    return Tessera.createCommandLine(environment, arguments)
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }

  @Test
  void prefersFlagThenEnvironmentThenFile() throws IOException {
    Path file =
        writeConfig(
            """
            name = "file"
            zone = "file"
            threads = 3
            access-log = true
            cache-size = "1.5GiB"
            coordinators = ["a:1", "b:2"]
            credentials = "cluster.pem"
            """);
    CommandLine gateway =
        Tessera.createCommandLine(Map.of())
            .parseArgs("gateway", "--config=" + file, "--name=flag")
            .asCommandLineList()
            .getLast();
    Settings.applyTo(
        gateway, Map.of("TESSERA_NAME", "environment", "TESSERA_ZONE", "environment"), _ -> false);
    assertThat(
            Stream.of(
                    "name",
                    "zone",
                    "threads",
                    "access-log",
                    "cache-size",
                    "coordinators",
                    "credentials")
                .<Object>map(key -> gateway.getCommandSpec().findOption(key).getValue()))
        .containsExactly(
            "flag",
            "environment",
            3,
            true,
            3L << 29,
            List.of("a:1", "b:2"),
            directory.resolve("cluster.pem"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          data_dir = "d"              | :3: key 'data_dir' is unknown. The keys of 'storage' are: advertise,
          [storage]                   | :3: key 'storage' is unknown
          listen = "7200"             | :3: key 'listen': '7200' is not host:port
          listen = "http://a:1"       | :3: key 'listen': 'http://a:1' is not host:port
          coordinators = ["a:1", "b"] | :3: key 'coordinators': 'b' is not host:port
          coordinators = []           | :3: key 'coordinators': the value is empty
          data-dir = ""               | :3: key 'data-dir': the value is empty
          threads = 0                 | :3: key 'threads': '0' is not an integer from 1 to 1024
          threads = [1]               | :3: key 'threads': expected a single value
          cache-size = 512            | :3: key 'cache-size': '512' is not a
          snapshot-interval = "0.1ms" | :3: key 'snapshot-interval': '0.1ms' is not a positive
          log-format = "xml"          | :3: key 'log-format': expected one of
          zone = "b"                  | :3:1: zone previously defined at line 2
          name = storage              | :3:8: Unexpected
          """)
  void namesKeyAndLineOfMistake(String line, String expected) throws IOException {
    Path file = writeConfig("# comment\r\nzone = \"a\"\r\n" + line + "\r\n");
    assertThat(runCommand(Map.of(), "storage", "--config=" + file)).isEqualTo(2);
    assertThat(errors.toString()).contains(file + expected);
  }

  @Test
  void documentsEverySetting() throws IOException {
    String manual = Files.readString(Path.of("../docs/configuration.md"));
    for (String role : List.of("gateway", "witness", "storage", "coordinator")) {
      Settings.listKeys(Tessera.createCommandLine(Map.of()).getSubcommands().get(role))
          .forEach(key -> assertThat(manual).contains("`" + key + "`"));
    }
  }

  @Test
  void namesEnvironmentVariableOfMistake() {
    assertThat(runCommand(Map.of("TESSERA_S3_LISTEN", "9000"), "gateway")).isEqualTo(2);
    assertThat(errors.toString()).contains("TESSERA_S3_LISTEN: '9000' is not host:port");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          witness                                                  | 2 | pass --coordinators, set TESSERA_COORDINATORS
          storage --coordinators=a:1                               | 2 | pass --data-dir
          witness --listen=0.0.0.0:7300                            | 2 | set 'advertise'
          witness --coordinators=a:1,a:1                           | 2 | each address once
          gateway --coordinators=a:1 --tls-cert=c.pem              | 2 | pass --tls-key
          coordinator --coordinators=a:1 --data-dir=d              | 2 | must contain this node's advertised address
          witness --coordinators=a:1 --credentials=missing.pem     | 2 | missing.pem does not exist
          witness --coordinators=a:1 --credentials=pom.xml         | 2 | not a cluster credentials file
          gateway --domain=s3.example.test:9000                    | 2 | without scheme and port
          witness --config=missing.toml                            | 2 | missing.toml does not exist
          cluster start --storage=2                                | 2 | at least 3
          cluster status --data-dir=missing                        | 1 | There is no cluster in
          credentials create pom.xml                               | 1 | already exists
          """)
  void explainsInvalidCommand(String command, int expectedStatus, String expectedMessage) {
    assertThat(runCommand(Map.of(), command.split(" "))).isEqualTo(expectedStatus);
    assertThat(errors.toString()).contains(expectedMessage).doesNotContain("\tat ");
  }

  @Test
  void rejectsArgumentThatTheLocaleCouldNotDecode() {
    String command = "key grant user --bucket=photos --prefix=jos\ufffd\ufffd/ --permission=read";
    assertThat(runCommand(Map.of(), command.split(" "))).isEqualTo(2);
    assertThat(errors.toString()).contains("--prefix=jos", "set LC_ALL=C.UTF-8");
  }

  @Test
  void rejectsVariableThatTheLocaleCouldNotDecode() {
    assertThat(runCommand(Map.of("TESSERA_CONFIG", "/jos\ufffd\ufffd/a.toml"), "status"))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("TESSERA_CONFIG", "set LC_ALL=C.UTF-8");
  }

  @Test
  @ResourceLock(Resources.SYSTEM_PROPERTIES)
  void rejectsOnlyRelativePathsInAnUndecodableWorkingDirectory() {
    String workingDirectory = System.setProperty("user.dir", "/jos\ufffd\ufffd");
    try {
      String file = directory.resolve("cluster.pem").toString();
      assertThat(runCommand(Map.of(), "credentials", "create", file)).isZero();
      assertThat(runCommand(Map.of(), "cluster", "stop")).isEqualTo(2);
    } finally {
      System.setProperty("user.dir", workingDirectory);
    }
    assertThat(errors.toString()).contains("of the path 'data'", "set LC_ALL=C.UTF-8");
  }

  @Test
  void readsClusterAddressFromNodeFile() throws IOException {
    Path file =
        writeConfig("threads = 2\ncoordinators = [\"a:1\"]\ncredentials = \"missing.pem\"\n");
    assertThat(runCommand(Map.of("TESSERA_CONFIG", file.toString()), "status")).isEqualTo(2);
    assertThat(errors.toString()).contains(directory.resolve("missing.pem") + " does not exist");
  }
}
