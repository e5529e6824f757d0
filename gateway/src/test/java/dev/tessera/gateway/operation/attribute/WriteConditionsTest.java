package dev.tessera.gateway.operation.attribute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteConditionsTest {
  @Test
  void shortensAnEntityTagThatNoObjectCanHaveAndStillMatchesNothing() {
    String longestEtag = "0".repeat(32) + "-10000";
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(0, 0, longestEtag),
            new Content(new byte[0], List.of()),
            List.of(),
            List.of(),
            null,
            null);

    Condition condition = WriteConditions.createCondition(longestEtag.repeat(90_000), false);

    assertThat(condition.ifMatch().length()).isLessThan(100);
    assertThat(condition.permitsReplacing(object)).isFalse();
    assertThat(WriteConditions.createCondition(longestEtag, false).permitsReplacing(object))
        .isTrue();
  }
}
