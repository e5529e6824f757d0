package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.query.OutdatedKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EncryptionRpc.Cursor;
import dev.tessera.protocol.metadata.EncryptionRpc.KeyPage;
import dev.tessera.protocol.metadata.EncryptionRpc.ListRequest;
import dev.tessera.protocol.metadata.EncryptionRpc.StoredKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.object.Encryption;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.protocol.object.WrappedKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The scan for outdated data keys, and their replacement. */
class RewrapKeyTest {
  private static final int OLD_ID = 1;
  private static final int NEW_ID = 3;

  /** More than two pages. */
  private static final int ROW_COUNT = 1_100;

  private final TestGroup group = new TestGroup();

  @Test
  void findsEveryVersionWhileTheLatestOnesChange() {
    group.write(
        createPut("key", "null", OLD_ID),
        createPut("customer", "c", WrappedKey.CUSTOMER_KEY_ID),
        TestGroup.createPut("plain", "p"));
    group.changeSettings(settings -> settings.withVersioning(BucketSettings.Versioning.ENABLED));
    for (int index = 1; index < ROW_COUNT; index++) {
      group.write(createPut("key", "v" + index, OLD_ID));
    }

    List<StoredKey> keys =
        listKeys(false, NEW_ID, () -> group.write(createPut("key", "later", NEW_ID)));
    assertThat(keys).hasSize(ROW_COUNT);
    assertThat(rewrapKeys(keys)).containsOnly(MutationStatus.OK);
    assertThat(listKeys(false, NEW_ID, () -> {})).isEmpty();
  }

  @Test
  void findsEveryUploadOfAKey() {
    for (int index = 0; index < ROW_COUNT; index++) {
      UploadRecord upload = new UploadRecord("u" + index, 0, List.of(), List.of(), null, null);
      group.write(
          new Mutation.CreateUpload(
              createKey("key"), upload.withKey(new WrappedKey(new byte[1], OLD_ID))));
    }

    List<StoredKey> keys = listKeys(true, NEW_ID, () -> {});
    group.write(new Mutation.AbortUpload(createKey("key"), "u0"));
    assertThat(rewrapKeys(keys))
        .hasSize(ROW_COUNT)
        .containsOnlyOnce(MutationStatus.PRECONDITION_FAILED);
    assertThat(listKeys(true, NEW_ID, () -> {})).isEmpty();
    assertThat(listKeys(true, OLD_ID, () -> {})).hasSize(ROW_COUNT - 1);
  }

  @Test
  void changesNothingThatAClientSees() {
    group.enableEvents("hook");
    group.write(createPut("key", "first", OLD_ID));
    ObjectRecord before = readObject();
    var outbox = group.getState().getOutbox();

    assertThat(rewrapKeys(listKeys(false, NEW_ID, () -> {}))).containsExactly(MutationStatus.OK);
    assertThat(readObject().content().findKey().masterKeyId()).isEqualTo(NEW_ID);
    assertThat(readObject().withContent(before.content())).isEqualTo(before);
    assertThat(Condition.Source.of(null, before).matches(readObject())).isTrue();
    assertThat(group.getState().getOutbox()).usingRecursiveComparison().isEqualTo(outbox);
    assertThat(group.getGarbageIds()).isEmpty();
  }

  private ObjectRecord readObject() {
    return group.evaluate(new Query.GetObject(createKey("key"))).findObject().orElseThrow();
  }

  private List<StoredKey> listKeys(boolean listsUploads, int activeKeyId, Runnable afterPage) {
    List<StoredKey> keys = new ArrayList<>();
    Cursor cursor = Cursor.ofKey(ObjectKey.MIN);
    while (!cursor.key().equals(ObjectKey.MAX)) {
      KeyPage page =
          OutdatedKeys.listPage(
              group.store, new ListRequest(1, cursor, ObjectKey.MAX, listsUploads, activeKeyId));
      keys.addAll(page.keys());
      cursor = page.next();
      afterPage.run();
    }
    return keys;
  }

  private List<MutationStatus> rewrapKeys(List<StoredKey> keys) {
    return group.write(
        keys.stream()
            .map(stored ->
                new Mutation.RewrapKey(stored, new WrappedKey(stored.wrappedKey().bytes(), NEW_ID)))
            .toArray(Mutation[]::new));
  }

  private static Mutation createPut(String name, String etag, int masterKeyId) {
    ObjectRecord object = TestGroup.createObject(etag, etag.hashCode());
    Encryption encryption =
        new Encryption(new WrappedKey(etag.getBytes(UTF_8), masterKeyId), List.of());
    return new Mutation.PutObject(
        createKey(name),
        object.withContent(object.content().withEncryption(encryption)),
        Condition.NONE);
  }
}
