package dev.tessera.loadtest.client;

import java.net.InetSocketAddress;
import java.util.List;

/** The bucket under test, the gateways that serve it, and the credentials. */
public record Target(
    List<InetSocketAddress> endpoints,
    String region,
    String accessKeyId,
    String secretAccessKey,
    String bucket) {
  public Target {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty");
    }
  }

  @Override
  public String toString() {
    return "bucket " + bucket + " at " + endpoints;
  }
}
