package dev.tessera.rpc;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior for an open bug of docs/known-issues.md. The test
 * runs, and is reported as skipped if it throws an {@link AssertionError} with {@link #message}. It
 * fails the build if it passes or throws anything else.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** A description of the bug. */
  String value();

  /**
   * A part of the message of the assertion that the bug violates, usually its {@code as}
   * description. It keeps a failure of the test's set-up from counting as the bug.
   */
  String message();
}
