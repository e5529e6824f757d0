package dev.tessera.cli.latewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cli.LocalCluster;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One client writes a key twice in sequence, the second time just after a gateway's pause. */
class StalledGatewayIT {
  private static final String BUCKET = "photos";
  private static final Duration PAUSE = Duration.ofMillis(1_500);
  private static final int ROUND_COUNT = 5;
  private static final int BODY_BYTES = 100_000;

  @Test
  @ExpectedFailure(
      value = "KI-160: a pause that has ended before the request counts as the delay of its body",
      message = "the errors of writes without a concurrent one")
  void acceptsALargeWriteThatFollowsThePause(@TempDir Path directory)
      throws IOException, InterruptedException {
    List<String> errors = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.start(directory, "--groups=1", "--witnesses=1");
        S3Client first = cluster.createClient(0);
        S3Client second = cluster.createStrictClient(1)) {
      first.createBucket(request -> request.bucket(BUCKET));
      NodeRow gateway = cluster.getNode("gateway-2");
      putObject(second, "warm-up");
      for (int round = 0; round < ROUND_COUNT && errors.isEmpty(); round++) {
        String key = "key-" + round;
        LocalCluster.sendSignal("STOP", gateway);
        Thread.sleep(PAUSE);
        putObject(first, key);
        LocalCluster.sendSignal("CONT", gateway);
        try {
          putObject(second, key);
        } catch (S3Exception error) {
          assertThat(error).hasMessageContaining("The write was delayed");
          errors.add(error.getMessage());
        }
      }
    }
    assertThat(errors).as("the errors of writes without a concurrent one").isEmpty();
  }

  private static void putObject(S3Client client, String key) {
    client.putObject(
        request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(new byte[BODY_BYTES]));
  }
}
