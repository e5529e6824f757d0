package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bucket with object lock, whose first range has lost its settings in a group restart. */
class BucketSettingsClientTest {
  private static final long BUCKET_ID = 7;
  private static final KeyRange BUCKET = KeyRange.ofBucket(BUCKET_ID);

  private final NavigableMap<ObjectKey, BucketSettings> settingsByRangeStart = new TreeMap<>();
  private final BucketSettingsClient client = new BucketSettingsClient(createMetadata());

  @BeforeEach
  void createRanges() {
    settingsByRangeStart.put(BUCKET.start(), BucketSettings.INITIAL);
    settingsByRangeStart.put(
        ObjectKey.of(BUCKET_ID, "m"),
        BucketSettings.INITIAL.withVersioning(Versioning.ENABLED).withLock(null));
  }

  @Test
  void restoresTheLostSettingsOnRead() {
    assertThat(client.getSettings(BUCKET_ID).join().lockEnabled()).isTrue();
    assertThat(settingsByRangeStart.values()).allMatch(BucketSettings::lockEnabled);
  }

  @Test
  void appliesEachChangeToEveryRangeAndKeepsTheLock() {
    for (int count = 0; count < 3; count++) {
      client
          .changeSettings(BUCKET_ID, settings -> settings.withRules(List.of()), this::commit)
          .join();
    }

    assertThat(settingsByRangeStart.values())
        .allMatch(settings -> settings.lockEnabled() && settings.revision() == 5);
  }

  private CompletableFuture<MutationResult> commit(Mutation mutation) {
    BucketSettings next = ((Mutation.ChangeSettings) mutation).settings();
    if (next.revision() != settingsByRangeStart.get(BUCKET.start()).revision() + 1) {
      return completedFuture(MutationResult.of(MutationStatus.PRECONDITION_FAILED));
    }
    settingsByRangeStart.put(BUCKET.start(), next);
    return completedFuture(MutationResult.OK);
  }

  private QueryResult readSegment(KeyRange range) {
    ObjectKey end = settingsByRangeStart.higherKey(range.start());
    return new QueryResult.SettingsSegment(
        settingsByRangeStart.get(range.start()), end == null ? range.end() : end);
  }

  private MutationStatus copySettings(KeyRange range, Function<?, ?> createMutation) {
    @SuppressWarnings("unchecked")
    Mutation mutation = ((Function<KeyRange, Mutation>) createMutation).apply(range);
    BucketSettings copy = ((Mutation.CopySettings) mutation).settings();
    settingsByRangeStart
        .tailMap(range.start())
        .replaceAll((_, settings) -> copy.revision() > settings.revision() ? copy : settings);
    return MutationStatus.OK;
  }

  private MetadataClient createMetadata() {
    return (MetadataClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {MetadataClient.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "splitBucket" -> List.of(BUCKET);
                  case "readQuery" -> completedFuture(readSegment(((Query) arguments[0]).range()));
                  case "writeToEachPart" ->
                      completedFuture(
                          copySettings((KeyRange) arguments[0], (Function<?, ?>) arguments[1]));
                  default -> InvocationHandler.invokeDefault(proxy, method, arguments);
                });
  }
}
