package dev.tessera.rpc;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from record declarations.
 *
 * <p>A component is a boolean, int, long, double (or their boxes), String, byte[], int[], long[],
 * ByteBuf, enum, List, Optional, record, or sealed interface of records with a {@link Tag}. It may
 * be {@link Nullable}. Recursive types are rejected, so the declaration bounds the nesting depth.
 *
 * <p>A later release may append components to a record, constants to an enum and records to a
 * sealed interface. Components that older input lacks are zero, false, empty or null; see {@link
 * RecordEncoding} for the other direction.
 */
final class RecordCodecs {
  private static final Map<Class<?>, String> PRIMITIVE_READERS =
      Map.of(
          boolean.class, "readBoolean",
          int.class, "readInt",
          long.class, "readLong",
          double.class, "readDouble",
          String.class, "readString",
          byte[].class, "readBytes",
          int[].class, "readInts",
          long[].class, "readLongs",
          ByteBuf.class, "readBuffer");

  private static final int MAX_PREALLOCATED_ELEMENTS = 1024;
  private static final Map<Class<?>, Encoding> ENCODINGS = new ConcurrentHashMap<>();

  /** The types whose derivation is in progress. */
  private final Set<Class<?>> enclosingTypes = new HashSet<>();

  private RecordCodecs() {}

  static <T> Codec<T> getCodec(Class<T> type) {
    return new DerivedCodec<>(type, new RecordCodecs().getEncoding(type).castTo(Object.class));
  }

  private record DerivedCodec<T>(Class<T> type, Encoding encoding) implements Codec<T> {
    @Override
    public void write(T value, ByteBuf output) {
      encoding.write(value, output);
    }

    @Override
    public T read(ByteBuf input) {
      T value;
      try {
        value = type.cast(encoding.read(input));
      } catch (MalformedMessageException exception) {
        throw exception;
      } catch (RuntimeException exception) {
        throw new MalformedMessageException(
            "A constructor rejected a component of " + type.getSimpleName() + ": " + exception);
      }
      forEachBuffer(value, ByteBuf::retain);
      return value;
    }

    @Override
    public void forEachBuffer(T value, Consumer<ByteBuf> action) {
      encoding.visitBuffers(value, action);
    }
  }

  private Encoding getEncoding(Class<?> type) {
    Encoding encoding = ENCODINGS.get(type);
    if (encoding != null) {
      return encoding;
    }
    if (!enclosingTypes.add(type)) {
      throw new IllegalArgumentException("No codec for recursive type=" + type.getName());
    }
    try {
      encoding = deriveClass(type);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("No codec for type=" + type.getName(), exception);
    }
    enclosingTypes.remove(type);
    ENCODINGS.put(type, encoding);
    return encoding;
  }

  private Encoding deriveClass(Class<?> type) throws ReflectiveOperationException {
    Class<?> unboxed = methodType(type).unwrap().returnType();
    String readerName = PRIMITIVE_READERS.get(unboxed);
    if (readerName != null) {
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      return new Encoding(
          lookup.findStatic(
              Primitives.class, "write", methodType(void.class, unboxed, ByteBuf.class)),
          lookup.findStatic(Primitives.class, readerName, methodType(unboxed, ByteBuf.class)),
          type == ByteBuf.class ? (value, action) -> action.accept((ByteBuf) value) : null);
    }
    if (type.isEnum()) {
      return deriveEnum(type);
    }
    if (type.isSealed()) {
      return deriveSealed(type);
    }
    if (!type.isRecord()) {
      throw new IllegalArgumentException("No codec for type=" + type.getName());
    }
    List<Encoding> components = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      components.add(deriveComponent(component.getAnnotatedType()));
    }
    return RecordEncoding.compose(type, components);
  }

  private Encoding deriveComponent(AnnotatedType annotatedType) {
    Encoding encoding;
    if (annotatedType.getType() instanceof Class<?> type) {
      encoding = getEncoding(type);
    } else if (annotatedType instanceof AnnotatedParameterizedType parameterized
        && parameterized.getType() instanceof ParameterizedType type
        && (type.getRawType() == List.class || type.getRawType() == Optional.class)) {
      Encoding element =
          deriveComponent(parameterized.getAnnotatedActualTypeArguments()[0]).castTo(Object.class);
      encoding = type.getRawType() == List.class ? deriveList(element) : deriveOptional(element);
    } else {
      throw new IllegalArgumentException("No codec for type=" + annotatedType);
    }
    return annotatedType.isAnnotationPresent(Nullable.class)
        ? deriveNullable(encoding.castTo(Object.class))
        : encoding;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  private static Encoding deriveEnum(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return Encoding.of(
        (value, output) -> Primitives.writeUnsigned(((Enum<?>) value).ordinal(), output),
        input -> readVariant(type, constants, input),
        null);
  }

  private Encoding deriveSealed(Class<?> type) {
    Map<Class<?>, Integer> tags = new HashMap<>();
    collectTags(type, tags);
    Encoding[] variants = new Encoding[Collections.max(tags.values()) + 1];
    tags.forEach((variant, tag) -> {
      if (variants[tag] != null) {
        throw new IllegalArgumentException("Duplicate tag=" + tag + " in " + type.getName());
      }
      variants[tag] = getEncoding(variant).castTo(Object.class);
    });
    boolean hasBuffers =
        tags.values().stream().anyMatch(tag -> variants[tag].bufferVisitor() != null);
    return Encoding.of(
        (value, output) -> {
          int tag = requireNonNull(tags.get(value.getClass()));
          Primitives.writeUnsigned(tag, output);
          variants[tag].write(value, output);
        },
        input -> readVariant(type, variants, input).read(input),
        hasBuffers
            ? (value, action) ->
                variants[requireNonNull(tags.get(value.getClass()))].visitBuffers(value, action)
            : null);
  }

  private static void collectTags(Class<?> type, Map<Class<?>, Integer> tags) {
    for (Class<?> variant : type.getPermittedSubclasses()) {
      Tag tag = variant.getAnnotation(Tag.class);
      if (variant.isInterface() && variant.isSealed()) {
        collectTags(variant, tags);
      } else if (tag == null || tag.value() < 0) {
        throw new IllegalArgumentException(variant.getName() + " needs a non-negative @Tag");
      } else {
        tags.put(variant, tag.value());
      }
    }
  }

  private static <V> V readVariant(Class<?> type, V[] variants, ByteBuf input) {
    long index = Primitives.readUnsigned(input);
    if (index < 0 || index >= variants.length || variants[(int) index] == null) {
      throw new MalformedMessageException(
          "Unknown variant=" + index + " of " + type.getSimpleName());
    }
    return variants[(int) index];
  }

  private static Encoding deriveList(Encoding element) {
    return Encoding.of(
        (value, output) -> {
          List<?> list = (List<?>) value;
          Primitives.writeUnsigned(list.size(), output);
          for (Object each : list) {
            element.write(each, output);
          }
        },
        input -> {
          int size = Primitives.readLength(input);
          if (size == 0) {
            return List.of();
          }
          List<Object> list = new ArrayList<>(Math.min(size, MAX_PREALLOCATED_ELEMENTS));
          for (int index = 0; index < size; index++) {
            list.add(element.read(input));
          }
          return Collections.unmodifiableList(list);
        },
        element.bufferVisitor() == null
            ? null
            : (value, action) ->
                ((List<?>) value).forEach(each -> element.visitBuffers(each, action)));
  }

  private static Encoding deriveOptional(Encoding element) {
    return Encoding.of(
        (value, output) -> writeNullable(element, ((Optional<?>) value).orElse(null), output),
        input -> Optional.ofNullable(readNullable(element, input)),
        element.bufferVisitor() == null
            ? null
            : (value, action) -> element.visitBuffers(((Optional<?>) value).orElse(null), action));
  }

  private static Encoding deriveNullable(Encoding element) {
    return Encoding.of(
        (value, output) -> writeNullable(element, value, output),
        input -> readNullable(element, input),
        element.bufferVisitor());
  }

  private static void writeNullable(Encoding element, @Nullable Object value, ByteBuf output) {
    Primitives.write(value != null, output);
    if (value != null) {
      element.write(value, output);
    }
  }

  private static @Nullable Object readNullable(Encoding element, ByteBuf input) {
    return Primitives.readBoolean(input) ? element.read(input) : null;
  }
}
