package dev.tessera.gateway.encryption;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a master key file: one key of 32 bytes in Base64 on each line, from the oldest.
 * {@code #} starts a comment.
 */
public record MasterKeys(List<MasterKey> keys) {
  public static final MasterKeys NONE = new MasterKeys(List.of());

  private static final int MAX_FILE_BYTES = 64 << 10;
  private static final Pattern ENCODED_KEY = Pattern.compile("[A-Za-z0-9+/]{43}=");

  public static MasterKeys generate() {
    return NONE.withKey(MasterKey.generate());
  }

  /** Throws {@link IOException} with a message that names {@code file} and the cause. */
  public static MasterKeys read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException("it has over " + MAX_FILE_BYTES + " bytes");
      }
      return parse(new String(bytes, UTF_8));
    } catch (IllegalArgumentException invalid) {
      throw new IOException(file + " is not a master key file: " + invalid.getMessage(), invalid);
    }
  }

  /** Throws {@link IllegalArgumentException}, whose message never quotes {@code text}. */
  static MasterKeys parse(String text) {
    List<MasterKey> keys = new ArrayList<>();
    List<String> lines = text.replace("\uFEFF", "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String encoded = lines.get(index).split("#", 2)[0].strip();
      if (ENCODED_KEY.matcher(encoded).matches()) {
        keys.add(new MasterKey(Base64.getDecoder().decode(encoded)));
      } else if (!encoded.isEmpty()) {
        throw new IllegalArgumentException(
            "line " + (index + 1) + " is not 32 bytes in Base64, as ASCII or UTF-8 text");
      }
    }
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("it has no key");
    }
    MasterKeys parsed = new MasterKeys(List.copyOf(keys));
    if (parsed.listIds().stream().distinct().count() < keys.size()) {
      throw new IllegalArgumentException("two of its keys have the same ID");
    }
    return parsed;
  }

  public String formatFile() {
    StringBuilder text =
        new StringBuilder("# Tessera master keys, from the oldest. Keep this file secret.\n");
    keys.forEach(key ->
        text.append("%s # ID %s\n".formatted(key.encodeSecret(), MasterKey.formatId(key.getId()))));
    return text.toString();
  }

  public MasterKeys withKey(MasterKey newest) {
    return new MasterKeys(Stream.concat(keys.stream(), Stream.of(newest)).toList());
  }

  public @Nullable MasterKey findKey(int id) {
    for (int index = keys.size() - 1; index >= 0; index--) {
      if (keys.get(index).getId() == id) {
        return keys.get(index);
      }
    }
    return null;
  }

  public List<Integer> listIds() {
    return keys.stream().map(MasterKey::getId).toList();
  }

  public static List<String> formatIds(List<Integer> ids) {
    return ids.stream().map(MasterKey::formatId).toList();
  }
}
