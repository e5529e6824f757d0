package dev.tessera.command.config;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for option values with a unit. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?)([A-Za-z]*)");

  private Units() {}

  /** Parses a size such as {@code 4KiB} to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parse(
          text,
          "100B, 4KiB, 5MB or 1GiB",
          Map.of(
              "",
              1L,
              "B",
              1L,
              "KB",
              1000L,
              "MB",
              1_000_000L,
              "GB",
              1_000_000_000L,
              "TB",
              1_000_000_000_000L,
              "KiB",
              1L << 10,
              "MiB",
              1L << 20,
              "GiB",
              1L << 30,
              "TiB",
              1L << 40));
    }
  }

  /** Parses a duration such as {@code 500ms}. A number without a unit means seconds. */
  public static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return Duration.ofMillis(
          parse(
              text,
              "500ms, 60s or 30m",
              Map.of(
                  "",
                  1000L,
                  "ms",
                  1L,
                  "s",
                  1000L,
                  "m",
                  60_000L,
                  "h",
                  3_600_000L,
                  "d",
                  86_400_000L)));
    }
  }

  /** Parses the lower-case, hyphenated form of a constant's name. */
  public static <E extends Enum<E>> E parseEnum(Class<E> type, String text) {
    Map<String, E> constants = new LinkedHashMap<>();
    for (E constant : type.getEnumConstants()) {
      constants.put(constant.name().toLowerCase(Locale.ROOT).replace('_', '-'), constant);
    }
    E constant = constants.get(text);
    if (constant == null) {
      throw new TypeConversionException("'" + text + "' is not one of " + constants.keySet());
    }
    return constant;
  }

  private static long parse(String text, String examples, Map<String, Long> multipliers) {
    Matcher matcher = QUANTITY.matcher(text);
    Long multiplier = matcher.matches() ? multipliers.get(matcher.group(2)) : null;
    if (multiplier == null) {
      throw new TypeConversionException("'" + text + "' is not a value such as " + examples);
    }
    return Math.round(Double.parseDouble(matcher.group(1)) * multiplier);
  }
}
