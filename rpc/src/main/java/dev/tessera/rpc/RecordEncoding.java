package dev.tessera.rpc;

import static java.lang.invoke.MethodHandles.constant;
import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a component count followed by that many components. Trailing components that
 * hold their default (zero, false, empty, null, the first enum constant) are left out. So an older
 * release reads a record that has gained a component, for as long as the component is unused.
 */
final class RecordEncoding {
  /**
   * One component.
   *
   * @param accessor {@code (record) C}
   * @param isDefault {@code (record) boolean}; null if the component is always written
   * @param defaultReader {@code () C}, for input that lacks the component
   */
  private record Component(
      Encoding encoding,
      MethodHandle accessor,
      @Nullable MethodHandle isDefault,
      MethodHandle defaultReader) {}

  private final Class<?> type;
  private final MethodHandles.Lookup lookup;
  private final List<Component> components = new ArrayList<>();

  private RecordEncoding(Class<?> type) throws IllegalAccessException {
    this.type = type;
    lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
  }

  /** Returns the encoding of {@code type}, given those of its components in declaration order. */
  static Encoding compose(Class<?> type, List<Encoding> encodings)
      throws ReflectiveOperationException {
    RecordEncoding record = new RecordEncoding(type);
    RecordComponent[] declarations = type.getRecordComponents();
    for (int index = 0; index < declarations.length; index++) {
      record.addComponent(declarations[index], encodings.get(index));
    }
    boolean hasBuffers = encodings.stream().anyMatch(each -> each.bufferVisitor() != null);
    return new Encoding(
        record.composeWriter(), record.composeReader(), hasBuffers ? record::visitBuffers : null);
  }

  private void addComponent(RecordComponent declaration, Encoding encoding)
      throws ReflectiveOperationException {
    Class<?> valueType = declaration.getType();
    MethodHandle accessor = lookup.unreflect(declaration.getAccessor());
    Encoding typed = encoding.castTo(valueType);
    // A nested record's constructor may reject zeros, and a buffer must not be shared.
    boolean hasConstantDefault =
        declaration.getAnnotatedType().isAnnotationPresent(Nullable.class)
            || valueType.isEnum()
            || !(valueType.isRecord() || valueType.isSealed() || valueType == ByteBuf.class);
    if (!hasConstantDefault) {
      MethodHandle zeros = findOwnMethod("createZeros", ByteBuf.class);
      components.add(
          new Component(
              typed, accessor, null, MethodHandles.filterReturnValue(zeros, typed.reader())));
      return;
    }
    Object defaultValue = encoding.castTo(Object.class).read(createZeros());
    MethodHandle isDefault =
        insertArguments(
                findOwnMethod("isEqual", boolean.class, Object.class, Object.class),
                0,
                defaultValue)
            .asType(methodType(boolean.class, valueType));
    components.add(
        new Component(
            typed,
            accessor,
            filterArguments(isDefault, 0, accessor),
            constant(valueType, defaultValue)));
  }

  /** Returns {@code (record, ByteBuf) void}. */
  private MethodHandle composeWriter() throws ReflectiveOperationException {
    MethodHandle skip = MethodHandles.empty(methodType(void.class, int.class, type, ByteBuf.class));
    MethodHandle writer = skip;
    for (int index = components.size() - 1; index >= 0; index--) {
      Component component = components.get(index);
      MethodHandle write =
          dropArguments(
              filterArguments(component.encoding().writer(), 0, component.accessor()),
              0,
              int.class);
      writer = foldArguments(writer, guardWithTest(createPresenceTest(index), write, skip));
    }
    MethodHandle writeCount =
        MethodHandles.lookup()
            .findStatic(
                Primitives.class,
                "writeUnsigned",
                methodType(void.class, long.class, ByteBuf.class))
            .asType(methodType(void.class, int.class, ByteBuf.class));
    return foldArguments(
        foldArguments(writer, dropArguments(writeCount, 1, type)), composeCounter());
  }

  /** Returns {@code (record) int}, the number of components to write. */
  private MethodHandle composeCounter() {
    MethodHandle counter = dropArguments(constant(int.class, 0), 0, type);
    for (int index = 0; index < components.size(); index++) {
      MethodHandle componentCount = dropArguments(constant(int.class, index + 1), 0, type);
      MethodHandle isDefault = components.get(index).isDefault();
      counter =
          isDefault == null ? componentCount : guardWithTest(isDefault, counter, componentCount);
    }
    return counter;
  }

  /** Returns {@code (ByteBuf) record}. */
  private MethodHandle composeReader() throws ReflectiveOperationException {
    List<Class<?>> valueTypes =
        components.stream()
            .<Class<?>>map(component -> component.accessor().type().returnType())
            .toList();
    MethodHandle constructor =
        lookup.findConstructor(type, methodType(void.class, valueTypes)).asFixedArity();
    MethodHandle reader = dropArguments(constructor, components.size(), int.class, ByteBuf.class);
    // Each step supplies the last remaining argument, and runs before the steps folded in earlier.
    for (int index = components.size() - 1; index >= 0; index--) {
      Component component = components.get(index);
      reader =
          foldArguments(
              reader,
              index,
              guardWithTest(
                  createPresenceTest(index),
                  dropArguments(component.encoding().reader(), 0, int.class),
                  dropArguments(component.defaultReader(), 0, int.class, ByteBuf.class)));
    }
    MethodHandle readCount =
        findOwnMethod("readCount", int.class, Class.class, int.class, ByteBuf.class);
    return foldArguments(reader, insertArguments(readCount, 0, type, components.size()));
  }

  /** Returns {@code (int count) boolean}. */
  private static MethodHandle createPresenceTest(int index) throws ReflectiveOperationException {
    return insertArguments(
        findOwnMethod("isPresent", boolean.class, int.class, int.class), 0, index);
  }

  private static MethodHandle findOwnMethod(
      String name, Class<?> returnType, Class<?>... parameterTypes)
      throws ReflectiveOperationException {
    return MethodHandles.lookup()
        .findStatic(RecordEncoding.class, name, methodType(returnType, parameterTypes));
  }

  static boolean isPresent(int index, int count) {
    return index < count;
  }

  static boolean isEqual(@Nullable Object defaultValue, @Nullable Object value) {
    return Objects.deepEquals(defaultValue, value);
  }

  /** Returns input that decodes to the default of any type. */
  static ByteBuf createZeros() {
    return Unpooled.wrappedBuffer(new byte[Long.BYTES]);
  }

  static int readCount(Class<?> type, int declaredCount, ByteBuf input) {
    long count = Primitives.readUnsigned(input);
    if (count < 0 || count > declaredCount) {
      throw new MalformedMessageException(
          "%s has %d components, but the input has %d: it is corrupt or from a newer release"
              .formatted(type.getSimpleName(), declaredCount, count));
    }
    return (int) count;
  }

  private void visitBuffers(Object value, Consumer<ByteBuf> action) {
    for (Component component : components) {
      if (component.encoding().bufferVisitor() != null) {
        try {
          component.encoding().visitBuffers(component.accessor().invoke(value), action);
        } catch (Throwable failure) {
          throw Encoding.rethrow(failure);
        }
      }
    }
  }
}
