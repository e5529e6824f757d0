package dev.tessera.cli.config;

import dev.tessera.rpc.netty.Addresses;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and validates option values. */
public final class Converters {
  private Converters() {}

  /** A {@code host:port} address. */
  public static final class Address implements ITypeConverter<String> {
    @Override
    public String convert(String value) {
      try {
        if (Addresses.parse(value.strip()).getPort() == 0) {
          throw new TypeConversionException("'" + value + "' has port 0");
        }
        return value.strip();
      } catch (IllegalArgumentException exception) {
        throw new TypeConversionException(exception.getMessage());
      }
    }
  }

  /** An integer from 1 to 1024. */
  public static final class Count implements ITypeConverter<Integer> {
    private static final int MAX_COUNT = 1024;

    @Override
    public Integer convert(String value) {
      if (!value.matches("[1-9]\\d{0,3}") || Integer.parseInt(value) > MAX_COUNT) {
        throw new TypeConversionException(
            "'" + value + "' is not an integer from 1 to " + MAX_COUNT);
      }
      return Integer.valueOf(value);
    }
  }

  /** A number of bytes with a binary unit, such as {@code 512MiB}. */
  public static final class Size implements ITypeConverter<Long> {
    private static final Pattern FORMAT =
        Pattern.compile("(?i)(\\d{1,6}(?:\\.\\d{1,2})?) ?([KMGT])(?:iB)?");

    @Override
    public Long convert(String value) {
      Matcher matcher = FORMAT.matcher(value);
      if (!matcher.matches()) {
        throw new TypeConversionException("'" + value + "' is not a size such as 512MiB or 4GiB");
      }
      int exponent = "KMGT".indexOf(matcher.group(2).toUpperCase(Locale.ROOT)) + 1;
      return (long) Math.scalb(Double.parseDouble(matcher.group(1)), 10 * exponent);
    }
  }

  /** A positive duration with a unit, such as {@code 90s}. */
  public static final class Period implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String value) {
      if (!value.matches("[1-9]\\d{0,5}[smh]")) {
        throw new TypeConversionException(
            "'" + value + "' is not a duration such as 30s, 5m or 1h");
      }
      return Duration.parse("PT" + value);
    }
  }

  /** A name that is safe in logs, tables and file names. */
  public static final class Name implements ITypeConverter<String> {
    @Override
    public String convert(String value) {
      if (!value.matches("[A-Za-z0-9][\\w.:-]{0,127}")) {
        throw new TypeConversionException(
            "'" + value + "' is not 1 to 128 letters, digits and the characters . _ : -");
      }
      return value;
    }
  }
}
