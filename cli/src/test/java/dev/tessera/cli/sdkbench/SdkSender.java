package dev.tessera.cli.sdkbench;

import dev.tessera.loadtest.client.Call;
import dev.tessera.loadtest.client.CallListener;
import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.HttpResponse;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs each call on a virtual thread, and checks its result on the event loop. */
record SdkSender(EventLoop eventLoop, List<S3Client> clients, String bucket, RandomGenerator random)
    implements CallSender {
  @Override
  public void sendCall(Call call, int excludedEndpointIndex, CallListener listener) {
    int endpointIndex = chooseEndpoint(excludedEndpointIndex);
    long startNanos = System.nanoTime();
    SdkCall sdkCall = new SdkCall(clients.get(endpointIndex), bucket, call.createRequest());
    Thread.startVirtualThread(() -> {
      SdkCall.Result result = sdkCall.sendRequest();
      eventLoop.execute(() -> {
        // The SDK does not tell why it retried, so each earlier attempt may have taken effect.
        for (int count = 1; count < sdkCall.getAttemptCount(); count++) {
          call.onUnknownOutcome();
          listener.onAttemptEnd(endpointIndex, startNanos, "retried by the SDK", false);
        }
        boolean isSuccess = checkResult(call, result);
        listener.onAttemptEnd(endpointIndex, startNanos, result.description(), isSuccess);
        if (!isSuccess) {
          call.onFailure();
        }
        listener.onCallEnd(endpointIndex, isSuccess);
      });
    });
  }

  private int chooseEndpoint(int excludedIndex) {
    return excludedIndex < 0 || clients.size() == 1
        ? random.nextInt(clients.size())
        : (excludedIndex + random.nextInt(1, clients.size())) % clients.size();
  }

  private static boolean checkResult(Call call, SdkCall.Result result) {
    HttpResponse response = result.response();
    if (response == null || response.getStatus() >= 500) {
      call.onUnknownOutcome();
      return false;
    }
    Consumer<ByteBuffer> bodyConsumer = call.openBody(response);
    if (bodyConsumer != null) {
      bodyConsumer.accept(result.objectBytes());
    }
    return call.onResponse(response);
  }
}
