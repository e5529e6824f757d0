package dev.tessera.metadata.state.row;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class VersionCursorTest {
  private static final int PREFIX_COUNT = 10;

  private final TestGroup group = new TestGroup();
  private int seekCount;

  /** In RocksDB, each seek skips the tombstones of all deleted objects up to the next live one. */
  @Test
  void seeksOnlyInTheTableThatHasRowsBeforeThePosition() {
    group.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    for (int index = 0; index < PREFIX_COUNT; index++) {
      group.write(
          createPut(index + "/key", "deleted"),
          new Mutation.DeleteObject(createKey(index + "/key"), Condition.NONE));
    }
    group.write(createPut("z", "live"));

    KeyValueView view = countSeeks(KeyValueView.class, group.store);
    try (VersionCursor cursor = new VersionCursor(view, KeyRange.ALL, VersionCursor.NO_LIMIT)) {
      for (int index = 0; index < PREFIX_COUNT; index++) {
        assertThat(cursor.readNext().key()).isEqualTo(createKey(index + "/key"));
        cursor.seekTo(createKey(index + "/").getPrefixEnd());
      }
      assertThat(cursor.readNext().key()).isEqualTo(createKey("z"));
    }
    assertThat(seekCount).isEqualTo(PREFIX_COUNT);
  }

  private <T> T countSeeks(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              seekCount += method.getName().equals("seek") ? 1 : 0;
              Object result = method.invoke(target, arguments);
              return result instanceof KeyValueView.Cursor cursor
                  ? countSeeks(KeyValueView.Cursor.class, cursor)
                  : result;
            }));
  }
}
