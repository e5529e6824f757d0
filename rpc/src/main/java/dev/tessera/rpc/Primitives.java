package dev.tessera.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The encodings of scalars, strings and arrays. Integers are LEB128 varints, zigzag-encoded if
 * signed. {@link RecordCodecs} finds the methods for a type by name and signature.
 */
final class Primitives {
  private Primitives() {}

  static void writeUnsigned(long value, ByteBuf output) {
    while ((value & ~0x7FL) != 0) {
      output.writeByte((int) value | 0x80);
      value >>>= 7;
    }
    output.writeByte((int) value);
  }

  static long readUnsigned(ByteBuf input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      requireBytes(1, input);
      byte next = input.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedMessageException("Varint exceeds 64 bits");
  }

  /** Reads the length of a sequence whose elements occupy at least one byte each. */
  static int readLength(ByteBuf input) {
    long length = readUnsigned(input);
    requireBytes(length, input);
    return (int) length;
  }

  private static void requireBytes(long byteCount, ByteBuf input) {
    if (byteCount < 0 || byteCount > input.readableBytes()) {
      throw new MalformedMessageException(
          "Truncated input: requiredBytes="
              + byteCount
              + " readableBytes="
              + input.readableBytes());
    }
  }

  static void write(boolean value, ByteBuf output) {
    output.writeBoolean(value);
  }

  static void write(int value, ByteBuf output) {
    write((long) value, output);
  }

  static void write(long value, ByteBuf output) {
    writeUnsigned((value << 1) ^ (value >> 63), output);
  }

  static void write(double value, ByteBuf output) {
    output.writeDouble(value);
  }

  static void write(String value, ByteBuf output) {
    write(value.getBytes(UTF_8), output);
  }

  static void write(byte[] value, ByteBuf output) {
    writeUnsigned(value.length, output);
    output.writeBytes(value);
  }

  /** Fixed width, because these arrays hold hashes, and a bulk copy is quick even in a cold JVM. */
  static void write(int[] values, ByteBuf output) {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * values.length);
    bytes.asIntBuffer().put(values);
    writeUnsigned(values.length, output);
    output.writeBytes(bytes);
  }

  static void write(long[] values, ByteBuf output) {
    writeUnsigned(values.length, output);
    for (long value : values) {
      write(value, output);
    }
  }

  static void write(ByteBuf value, ByteBuf output) {
    writeUnsigned(value.readableBytes(), output);
    if (output instanceof CompositeByteBuf composite) {
      composite.capacity(composite.writerIndex()).addComponent(true, value.retainedSlice());
    } else {
      output.writeBytes(value, value.readerIndex(), value.readableBytes());
    }
  }

  static boolean readBoolean(ByteBuf input) {
    long value = readUnsigned(input);
    if (value != 0 && value != 1) {
      throw new MalformedMessageException("Invalid boolean value=" + value);
    }
    return value == 1;
  }

  static int readInt(ByteBuf input) {
    long value = readLong(input);
    if (value != (int) value) {
      throw new MalformedMessageException("Invalid int value=" + value);
    }
    return (int) value;
  }

  static long readLong(ByteBuf input) {
    long zigzag = readUnsigned(input);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  static double readDouble(ByteBuf input) {
    requireBytes(Double.BYTES, input);
    return input.readDouble();
  }

  static String readString(ByteBuf input) {
    int length = readLength(input);
    return length == 0 ? "" : input.readString(length, UTF_8);
  }

  static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readLength(input)];
    input.readBytes(bytes);
    return bytes;
  }

  static int[] readInts(ByteBuf input) {
    int count = readLength(input);
    requireBytes((long) Integer.BYTES * count, input);
    int[] values = new int[count];
    input.readSlice(Integer.BYTES * count).nioBuffer().asIntBuffer().get(values);
    return values;
  }

  static long[] readLongs(ByteBuf input) {
    long[] values = new long[readLength(input)];
    Arrays.setAll(values, _ -> readLong(input));
    return values;
  }

  /** Returns a slice that the outermost codec retains once the whole value has been read. */
  static ByteBuf readBuffer(ByteBuf input) {
    return input.readSlice(readLength(input));
  }
}
