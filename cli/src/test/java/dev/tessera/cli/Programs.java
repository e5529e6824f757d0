package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Third-party programs. A test that needs a missing one is skipped, or with {@code
 * -DrequirePrograms} fails.
 */
public final class Programs {
  private Programs() {}

  /** Skips the current test unless {@code command} succeeds. */
  public static void assumeWorking(String... command) {
    List<String> viaEnv = Stream.concat(Stream.of("env"), Stream.of(command)).toList();
    boolean isWorking = Launcher.runProcess(new ProcessBuilder(viaEnv)).exitStatus() == 0;
    String message = "Cannot run " + String.join(" ", command);
    if (Boolean.getBoolean("requirePrograms")) {
      assertThat(isWorking).as(message).isTrue();
    }
    assumeTrue(isWorking, message);
  }

  /** Returns the DOM of a page on 127.0.0.1 after its scripts have run in headless Chromium. */
  public static String renderPage(String url, Path profileDirectory) {
    assumeWorking("chromium", "--version");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profileDirectory,
                "--virtual-time-budget=3000",
                "--dump-dom",
                url));
    if (new UnixSystem().getUid() == 0) {
      command.add("--no-sandbox"); // Chromium does not start as root without it.
    }
    return Launcher.runProcess(new ProcessBuilder(command)).requireSuccess();
  }
}
