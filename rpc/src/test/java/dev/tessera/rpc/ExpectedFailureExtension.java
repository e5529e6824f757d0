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
    requireFailure(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(Invocation<Void> invocation, String description) throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      throw new TestAbortedException("Expected failure: " + description, failure);
    }
    throw new AssertionError(
        "The test passed. Remove @ExpectedFailure and its row in docs/known-issues.md: "
            + description);
  }
}
