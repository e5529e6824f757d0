package dev.tessera.rpc;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
    requireFailure(invocation, expected.value(), expected.message());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(
      Invocation<Void> invocation, String description, String expectedMessage) throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      if (!String.valueOf(failure.getMessage()).contains(expectedMessage)) {
        throw new AssertionError(
            "The test failed without expectedMessage=\"%s\"".formatted(expectedMessage), failure);
      }
      throw new TestAbortedException("Expected failure: " + description, failure);
    }
    throw new AssertionError(
        "The test passed. Remove @ExpectedFailure and its row in docs/known-issues.md: "
            + description);
  }
}
