package dev.tessera.rpc;

import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How one type is encoded, as method handles. Handles compose without boxing, and the JIT compiler
 * inlines a composed handle like handwritten code.
 *
 * @param writer {@code (T, ByteBuf) void}
 * @param reader {@code (ByteBuf) T}
 * @param bufferVisitor finds the {@link ByteBuf} components of a value; null if the type has none
 */
record Encoding(MethodHandle writer, MethodHandle reader, @Nullable BufferVisitor bufferVisitor) {
  /** Calls an action for each {@link ByteBuf} in a value. */
  interface BufferVisitor {
    void visitBuffers(Object value, Consumer<ByteBuf> action);
  }

  /** Returns the encoding that two lambdas implement. */
  static Encoding of(
      BiConsumer<Object, ByteBuf> writer,
      Function<ByteBuf, @Nullable Object> reader,
      @Nullable BufferVisitor bufferVisitor) {
    try {
      MethodHandles.Lookup lookup = MethodHandles.publicLookup();
      MethodHandle accept =
          lookup.findVirtual(
              BiConsumer.class, "accept", methodType(void.class, Object.class, Object.class));
      MethodHandle apply =
          lookup.findVirtual(Function.class, "apply", methodType(Object.class, Object.class));
      return new Encoding(accept.bindTo(writer), apply.bindTo(reader), bufferVisitor)
          .castTo(Object.class);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot link a functional interface", exception);
    }
  }

  Encoding castTo(Class<?> type) {
    return new Encoding(
        writer.asType(methodType(void.class, type, ByteBuf.class)),
        reader.asType(methodType(type, ByteBuf.class)),
        bufferVisitor);
  }

  /** Writes {@code value}. The encoding must have been cast to {@code Object}. */
  void write(Object value, ByteBuf output) {
    try {
      writer.invokeExact(value, output);
    } catch (Throwable failure) {
      throw rethrow(failure);
    }
  }

  /** Reads a value. The encoding must have been cast to {@code Object}. */
  Object read(ByteBuf input) {
    try {
      return (Object) reader.invokeExact(input);
    } catch (Throwable failure) {
      throw rethrow(failure);
    }
  }

  void visitBuffers(@Nullable Object value, Consumer<ByteBuf> action) {
    if (bufferVisitor != null && value != null) {
      bufferVisitor.visitBuffers(value, action);
    }
  }

  /** Record accessors and constructors cannot declare checked exceptions. */
  static RuntimeException rethrow(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) failure;
  }
}
