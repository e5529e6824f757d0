package dev.tessera.cli.load;

import dev.tessera.cli.timing.MachineRecorder;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that describe this machine to a {@link MachineRecorder}. */
final class RecordingOptions {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

  @Option(
      names = "--machine",
      paramLabel = "NAME",
      description =
          "This machine's name in the table; each machine needs its own. Default: the host name.")
  @Nullable String machine;

  @Option(
      names = "--process",
      paramLabel = "ROLE,PID[,URL]",
      converter = ProcessConverter.class,
      showDefaultValue = Visibility.NEVER,
      description = "A server on this machine, and the URL of its metrics. Repeatable.")
  List<ServerProcess> processes = new ArrayList<>();

  static final class ProcessConverter implements ITypeConverter<ServerProcess> {
    private static final Pattern FORM =
        Pattern.compile("([a-z][a-z0-9-]*),(\\d{1,9})(?:,(http://.+))?");

    @Override
    public ServerProcess convert(String text) {
      Matcher match = FORM.matcher(text);
      URI url = match.matches() && match.group(3) != null ? URI.create(match.group(3)) : null;
      if (!match.matches() || (url != null && url.getHost() == null)) {
        throw new TypeConversionException(
            "'"
                + text
                + "' is not like gateway,1234 or gateway,1234,http://127.0.0.1:7401/metrics");
      }
      long pid = Long.parseLong(match.group(2));
      if (ProcessHandle.of(pid).isEmpty()) {
        throw new TypeConversionException("no process has pid=" + pid);
      }
      return new ServerProcess(match.group(1) + "-" + pid, match.group(1), pid, url);
    }
  }

  String getMachineName() throws IOException {
    return machine != null ? machine : Files.readString(HOST_NAME_FILE).strip();
  }
}
