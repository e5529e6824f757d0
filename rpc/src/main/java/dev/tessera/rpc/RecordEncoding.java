package dev.tessera.rpc;

import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Encodes a record as its component count followed by its components. */
final class RecordEncoding {
  private final Class<?> type;
  private final MethodHandle constructor;
  private final List<Encoding> components;
  private final List<MethodHandle> accessors = new ArrayList<>();

  private RecordEncoding(Class<?> type, List<Encoding> components)
      throws ReflectiveOperationException {
    this.type = type;
    this.components = components.stream().map(each -> each.castTo(Object.class)).toList();
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    List<Class<?>> componentTypes = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      componentTypes.add(component.getType());
      accessors.add(lookup.unreflect(component.getAccessor()));
    }
    constructor =
        lookup.findConstructor(type, methodType(void.class, componentTypes)).asFixedArity();
  }

  /** Returns the encoding of {@code type}, given those of its components in declaration order. */
  static Encoding compose(Class<?> type, List<Encoding> components)
      throws ReflectiveOperationException {
    return new RecordEncoding(type, components).composeHandles(components);
  }

  private Encoding composeHandles(List<Encoding> typedComponents) {
    int componentCount = components.size();
    MethodHandle writer = MethodHandles.empty(methodType(void.class, type, ByteBuf.class));
    MethodHandle[] readers = new MethodHandle[componentCount];
    for (int index = componentCount - 1; index >= 0; index--) {
      MethodHandle accessor = accessors.get(index);
      Encoding component = typedComponents.get(index).castTo(accessor.type().returnType());
      writer =
          MethodHandles.foldArguments(
              writer, MethodHandles.filterArguments(component.writer(), 0, accessor));
      readers[index] = component.reader();
    }
    // filterArguments applies its filters from left to right.
    MethodHandle reader =
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(constructor, 0, readers),
            methodType(type, ByteBuf.class),
            new int[componentCount]);
    Encoding body = new Encoding(writer, reader, null).castTo(Object.class);
    boolean hasBuffers = components.stream().anyMatch(each -> each.bufferVisitor() != null);
    return Encoding.of(
        (value, output) -> {
          Primitives.writeUnsigned(componentCount, output);
          body.write(value, output);
        },
        input -> {
          long encodedCount = Primitives.readUnsigned(input);
          return encodedCount == componentCount
              ? body.read(input)
              : readOtherVersion(encodedCount, input);
        },
        hasBuffers ? this::visitBuffers : null);
  }

  private Object readOtherVersion(long encodedCount, ByteBuf input) {
    if (encodedCount < 0 || encodedCount > components.size()) {
      throw new MalformedMessageException(
          "%s has %d components, but the input has %d: it is corrupt or from a newer release"
              .formatted(type.getSimpleName(), components.size(), encodedCount));
    }
    Object[] arguments = new Object[components.size()];
    for (int index = 0; index < arguments.length; index++) {
      // Zero bytes decode to zero, false, empty or null.
      ByteBuf source = index < encodedCount ? input : Unpooled.wrappedBuffer(new byte[Long.BYTES]);
      arguments[index] = components.get(index).read(source);
    }
    try {
      return constructor.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw Encoding.rethrow(failure);
    }
  }

  private void visitBuffers(Object value, Consumer<ByteBuf> action) {
    for (int index = 0; index < components.size(); index++) {
      if (components.get(index).bufferVisitor() != null) {
        try {
          components.get(index).visitBuffers(accessors.get(index).invoke(value), action);
        } catch (Throwable failure) {
          throw Encoding.rethrow(failure);
        }
      }
    }
  }
}
