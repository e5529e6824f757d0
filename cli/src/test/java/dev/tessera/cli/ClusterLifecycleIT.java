package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Starting and stopping whole clusters. */
class ClusterLifecycleIT {
  @TempDir Path directory;

  @Test
  void advertisesHttpsWhileTheGatewayHasACertificate() throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=gateway")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path certificate = Files.writeString(directory.resolve("cert.pem"), bundle.getCertificatePEM());
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"), "--groups=1", "--gateways=1", "--witnesses=1")) {
      try (S3Client client = cluster.createClient(0)) {
        client.createBucket(request -> request.bucket("photos"));
      }
      LocalCluster.stopNodes("TERM", List.of(cluster.getNode("gateway-1")));

      assertThat(
              cluster.startMissingNodes(
                  "--node-flag=gateway:--tls-cert=" + certificate,
                  "--node-flag=gateway:--tls-key="
                      + Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM())))
          .startsWith("Tessera is ready at https://");
      assertThat(cluster.startMissingNodes()).startsWith("Tessera is ready at https://");
      assertThat(
              cluster
                  .runCommand("bucket", "notifications", "photos", "--https-ca=" + certificate)
                  .requireSuccess())
          .contains("no notification rules");
      assertThat(cluster.runCommand("bucket", "notifications", "photos").errors())
          .contains("--https-ca");

      LocalCluster.stopNodes("TERM", List.of(cluster.getNode("gateway-1")));
      cluster.startMissingNodes();
      assertThat(cluster.readEnvironment().get("AWS_ENDPOINT_URL")).startsWith("http://");
    }
  }

  @Test
  void runsForegroundClusterBesideDetachedOne() throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "cluster",
                "start",
                "--cores=2",
                "--memory=4GiB",
                "--groups=1",
                "--gateways=1",
                "--witnesses=1",
                "--data-dir=" + directory.resolve("foreground")));
    try (LocalCluster detached =
            LocalCluster.start(
                directory.resolve("detached"), "--groups=1", "--gateways=1", "--witnesses=1");
        LocalCluster foreground = new LocalCluster(directory.resolve("foreground"))) {
      Process launcher =
          Launcher.createProcess(arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      try (BufferedReader output = launcher.inputReader(UTF_8)) {
        assertThat(output.readLine())
            .isEqualTo(
                "Tessera is ready at " + foreground.readEnvironment().get("AWS_ENDPOINT_URL"));
        assertIsolated(detached, foreground);
        foreground.startMissingNodes("--witnesses=2");
      } finally {
        launcher.destroy();
        launcher.waitFor();
      }
      assertThat(foreground.getStatus().nodes()).extracting(NodeRow::pid).containsOnlyNulls();
      assertThat(detached.getStatus().nodes()).extracting(NodeRow::pid).doesNotContainNull();

      assertThat(detached.runCommand("cluster", "remove", "storage-1").errors())
          .contains("decommission");
      assertThat(detached.runCommand("cluster", "remove", "gateway-1").errors())
          .contains("only gateway");
      detached.startMissingNodes("--witnesses=2");
      detached.runCommand("cluster", "remove", "witness-1").requireSuccess();
      detached.startMissingNodes();
      assertThat(detached.getStatus().nodes())
          .extracting(NodeRow::name)
          .contains("witness-2")
          .doesNotContain("witness-1");

      LocalCluster.sendSignal("STOP", detached.getNode("storage-2"));
      assertThat(detached.runCommand("cluster", "stop").requireSuccess())
          .startsWith("Stopped 8 nodes");
      assertThat(detached.getStatus().nodes()).extracting(NodeRow::pid).containsOnlyNulls();
    }
  }

  private static void assertIsolated(LocalCluster first, LocalCluster second) {
    URI secondEndpoint = URI.create(second.readEnvironment().get("AWS_ENDPOINT_URL"));
    try (S3Client firstClient = first.createClient(0);
        S3Client secondClient = second.createClient(0);
        S3Client foreignClient =
            first.createClientBuilder(0).endpointOverride(secondEndpoint).build()) {
      firstClient.createBucket(request -> request.bucket("first"));
      secondClient.createBucket(request -> request.bucket("second"));
      assertThat(firstClient.listBuckets().buckets())
          .extracting(Bucket::name)
          .containsExactly("first");
      assertThat(secondClient.listBuckets().buckets())
          .extracting(Bucket::name)
          .containsExactly("second");
      assertThatThrownBy(foreignClient::listBuckets)
          .isInstanceOfSatisfying(
              S3Exception.class, exception -> assertThat(exception.statusCode()).isEqualTo(403));
    }
    Launcher.Result foreignStatus =
        Launcher.runTessera(
            "status",
            "--coordinators=" + second.getNode("coordinator-1").address(),
            "--credentials=" + first.getDirectory().resolve("credentials.pem"));
    assertThat(foreignStatus.exitStatus()).isEqualTo(1);
    assertThat(foreignStatus.errors()).contains("another cluster");
  }

  @Test
  void keepsForeignEnvFile() throws IOException {
    Path file = Files.writeString(directory.resolve("env"), "mine");
    assertThat(new LocalCluster(directory).runCommand("cluster", "start").errors())
        .contains("choose another --data-dir");
    assertThat(file).hasContent("mine");
  }

  @Test
  void explainsNodeFailureAndLeavesNothingRunning() throws IOException {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      Launcher.Result result =
          cluster.runCommand(
              "cluster", "start", "--detach", "--cores=2", "--node-flag=gateway:--threads=0");
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.errors()).contains("exited", "'0' is not an integer");
      assertThat(cluster.getStatus().nodes()).extracting(NodeRow::pid).containsOnlyNulls();
    }
  }
}
