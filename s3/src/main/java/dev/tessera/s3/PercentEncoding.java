package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/** RFC 3986 percent-encoding. Encoded text has one character per byte, as HTTP delivers it. */
public final class PercentEncoding {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private PercentEncoding() {}

  /** Decodes a path, in which {@code +} is a plus sign. */
  public static String decodePath(String encoded) {
    return decode(encoded, false);
  }

  /** Decodes a query name or value, in which {@code +} is a space. */
  public static String decodeQueryComponent(String encoded) {
    return decode(encoded, true);
  }

  /** Encodes all but unreserved characters and {@code /}. */
  public static String encodePath(String text) {
    return encode(text, true);
  }

  /** Encodes all but unreserved characters. */
  public static String encodeQueryComponent(String text) {
    return encode(text, false);
  }

  private static boolean isPlain(String text, boolean keepSlash) {
    for (int index = 0; index < text.length(); index++) {
      if (!isKept(text.charAt(index), keepSlash)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isKept(int character, boolean keepSlash) {
    return (character >= 'a' && character <= 'z')
        || (character >= '0' && character <= '9')
        || (character >= 'A' && character <= 'Z')
        || character == '-'
        || character == '.'
        || character == '_'
        || character == '~'
        || (character == '/' && keepSlash);
  }

  private static String encode(String text, boolean keepSlash) {
    if (isPlain(text, keepSlash)) {
      return text;
    }
    StringBuilder encoded = new StringBuilder(text.length() + 16);
    for (byte value : text.getBytes(UTF_8)) {
      if (isKept(value, keepSlash)) {
        encoded.append((char) value);
      } else {
        encoded.append('%').append(HEX.toHighHexDigit(value)).append(HEX.toLowHexDigit(value));
      }
    }
    return encoded.toString();
  }

  private static String decode(String encoded, boolean plusIsSpace) {
    if (isPlain(encoded, true)) {
      return encoded;
    }
    byte[] bytes = encoded.getBytes(ISO_8859_1);
    int length = 0;
    int index = 0;
    boolean ascii = true;
    while (index < bytes.length) {
      byte value = bytes[index++];
      if (value == '%') {
        if (index + 2 > bytes.length
            || !HexFormat.isHexDigit(bytes[index])
            || !HexFormat.isHexDigit(bytes[index + 1])) {
          throw S3Error.INVALID_URI.withMessage("'%' must be followed by two hexadecimal digits.");
        }
        value = (byte) HexFormat.fromHexDigits(encoded, index, index + 2);
        index += 2;
      } else if (value == '+' && plusIsSpace) {
        value = ' ';
      }
      ascii &= value >= 0;
      bytes[length++] = value;
    }
    if (ascii) {
      return new String(bytes, 0, length, ISO_8859_1);
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length)).toString();
    } catch (CharacterCodingException e) {
      throw S3Error.INVALID_URI.withMessage("Percent-encoded text must be valid UTF-8.");
    }
  }
}
