package dev.tessera.gateway.operation.retry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The expected values are those of release 0.2.0, whose call rows a later release must find. */
class InvocationHashesTest {
  private static final long CALL_HASH = 0x7bb9745e5f2511c5L;
  private static final ObjectKey KEY = ObjectKey.of(1, "key");

  private final InvocationHashes hashes = new InvocationHashes();

  @Test
  void keepsTheHashOfACall() {
    assertThat(hashes.hashLines("ADMIN", "id", "PUT", "photos", "/photos/käy"))
        .isEqualTo(CALL_HASH);
  }

  @Test
  void keepsTheHashOfEachMutationType() {
    Map<String, Mutation> mutationsByHash =
        Map.ofEntries(
            Map.entry("3f22af175db34c94", new Mutation.PutObject(KEY, null, null)),
            Map.entry("ac168efe8dec927a", new Mutation.DeleteObject(KEY, null)),
            Map.entry("015fa9581e57d912", new Mutation.SetTags(KEY, List.of())),
            Map.entry("a5dbc8ef39ce3d67", new Mutation.CreateUpload(KEY, null)),
            Map.entry("1e6f304f727df01e", new Mutation.PutPart(KEY, "", null)),
            Map.entry("04d397e800ef1ab0", new Mutation.CompleteUpload(KEY, null, null)),
            Map.entry("63dbd9aa3391ad3b", new Mutation.AbortUpload(KEY, "")),
            Map.entry("52a1d55e69ea7231", new Mutation.DeleteVersion(KEY, null, null, false)),
            Map.entry("6161d7de7f1e7815", new Mutation.ChangeSettings(KEY, null)),
            Map.entry("27f544691047c61c", new Mutation.SetRetention(KEY, null, null, false)),
            Map.entry("1e8a0bdabb208fef", new Mutation.SetLegalHold(KEY, null, null)),
            Map.entry("ee1228e6e166e1ff", new Mutation.CheckAttempt(KEY)));

    mutationsByHash.forEach((expected, mutation) ->
        assertThat(HexFormat.of().toHexDigits(hashes.hashMutation(CALL_HASH, mutation, "content")))
            .as(mutation.getClass().getName())
            .isEqualTo(expected));
  }
}
