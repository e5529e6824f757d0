package dev.tessera.rpc;

import static dev.tessera.rpc.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  @Test
  void skipsATestWhoseAssertionFails() {
    assertThatThrownBy(() -> requireFailure(() -> fail("a wrong value"), "open bug", "wrong value"))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("open bug");
  }

  @Test
  void failsATestInWhichAnotherAssertionFails() {
    assertThatThrownBy(() -> requireFailure(() -> fail("no leader"), "open bug", "wrong value"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("wrong value")
        .hasRootCauseMessage("no leader");
  }

  @Test
  void failsATestThatPasses() {
    assertThatThrownBy(() -> requireFailure(() -> null, "open bug", "wrong value"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("The test passed");
  }

  @Test
  void propagatesOtherExceptions() {
    IOException failure = new IOException("broken fixture");
    assertThatThrownBy(() ->
            requireFailure(
                () -> {
                  throw failure;
                },
                "open bug",
                "broken fixture"))
        .isSameAs(failure);
  }
}
