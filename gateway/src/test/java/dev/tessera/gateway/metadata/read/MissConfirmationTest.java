package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Single reads of an idle gateway, in virtual time. */
class MissConfirmationTest extends MockGroup {
  private static final long VERSION = Versions.getOpenVersion(1);

  private final MetadataClient client = createClient(new SimpleMeterRegistry());
  private boolean isFromLeader = true;
  private int validationCount;
  private int reportedReadCount;

  @BeforeEach
  void setWireVersion() {
    wireVersion = WireVersions.VERSION_4;
  }

  @Test
  void asksTheWitnessOnlyForACachedEntry() {
    readKey("key");
    assertThat(List.of(confirmationCount, validationCount)).containsExactly(1, 0);

    readKey("key");
    assertThat(List.of(confirmationCount, validationCount)).containsExactly(2, 1);
  }

  @Test
  void asksTheWitnessAfterAFollowersRefill() {
    isFromLeader = false;
    readKey("key");
    assertThat(validationCount).isOne();
  }

  @Test
  void reportsTheReadsWithoutAMarkerWithTheNextRefill() {
    List.of("first", "second", "first", "third").forEach(this::readKey);
    assertThat(reportedReadCount).isEqualTo(2);
  }

  @Test
  void usesNoAdditionOfVersion4BeforeTheUpgradeIsFinalized() {
    wireVersion = WireVersions.VERSION_3;
    List.of("first", "second").forEach(this::readKey);
    assertThat(List.of(validationCount, reportedReadCount)).containsExactly(2, 0);
  }

  private void readKey(String key) {
    CompletableFuture<QueryResult> result =
        client.readQuery(new Query.GetObject(ObjectKey.of(1, key)), Requester.ALWAYS_WAITING);
    scheduler.advanceClock(10);
    assertThat(result).isCompletedWithValue(new QueryResult.Absent());
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    Object result;
    if (request instanceof ReadRequest read) {
      reportedReadCount += read.unvalidatedReadCount();
      result = new ReadResponse(VERSION, List.of(new QueryResult.Absent()), isFromLeader);
    } else {
      validationCount++;
      result = new ValidateResponse(VERSION, new long[1], 0, VERSION);
    }
    scheduler.schedule(1, () -> response.complete(result));
  }
}
