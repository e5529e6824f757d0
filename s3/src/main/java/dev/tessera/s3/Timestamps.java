package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The three timestamp formats of S3. They have fixed widths and occur in every request and in every
 * listed entry, so digits are written in place instead of through a general formatter.
 */
public final class Timestamps {
  /** The result of parsing text that is not a timestamp. */
  public static final long INVALID = Long.MIN_VALUE;

  public static final int ISO_LENGTH = 24;

  /** The parser throws an exception for longer text. */
  private static final int MAX_HTTP_DATE_LENGTH = 64;

  /** What follows the time of day, unless it is the year. */
  private static final Pattern HTTP_DATE_ZONE = Pattern.compile(":\\d\\d ++([A-Za-z+-][^\\s;]*+)");

  private static final long DAY_MILLIS = 86_400_000;
  private static final byte[] HTTP_TEMPLATE = "Day, 00 Mon 0000 00:00:00 GMT".getBytes(ISO_8859_1);
  private static final byte[] ISO_TEMPLATE = "0000-00-00T00:00:00.000Z".getBytes(ISO_8859_1);
  private static final byte[] DAYS = "MonTueWedThuFriSatSun".getBytes(ISO_8859_1);
  private static final byte[] MONTHS = "JanFebMarAprMayJunJulAugSepOctNovDec".getBytes(ISO_8859_1);

  private Timestamps() {}

  /** Formats as {@code Sun, 06 Nov 1994 08:49:37 GMT}. */
  public static AsciiString formatHttp(long epochMillis) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochMillis, DAY_MILLIS));
    byte[] text = HTTP_TEMPLATE.clone();
    System.arraycopy(DAYS, (date.getDayOfWeek().getValue() - 1) * 3, text, 0, 3);
    writeDigits(text, 5, 2, date.getDayOfMonth());
    System.arraycopy(MONTHS, (date.getMonthValue() - 1) * 3, text, 8, 3);
    writeDigits(text, 12, 4, date.getYear());
    writeTimeOfDay(text, 17, epochMillis);
    return new AsciiString(text, false);
  }

  /** Writes {@code 1994-11-06T08:49:37.000Z} at {@code offset}. */
  public static void writeIso(byte[] output, int offset, long epochMillis) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochMillis, DAY_MILLIS));
    System.arraycopy(ISO_TEMPLATE, 0, output, offset, ISO_LENGTH);
    writeDigits(output, offset, 4, date.getYear());
    writeDigits(output, offset + 5, 2, date.getMonthValue());
    writeDigits(output, offset + 8, 2, date.getDayOfMonth());
    writeTimeOfDay(output, offset + 11, epochMillis);
    writeDigits(output, offset + 20, 3, Math.floorMod(epochMillis, 1000));
  }

  /**
   * Returns the epoch milliseconds of an ISO 8601 time with an offset, up to the year 9999, or
   * {@link #INVALID}.
   */
  public static long parseIsoMillis(String text) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(text.trim()).withOffsetSameInstant(ZoneOffset.UTC);
      return time.getYear() < 0 || time.getYear() > 9999
          ? INVALID
          : time.toInstant().toEpochMilli();
    } catch (DateTimeException e) {
      return INVALID;
    }
  }

  /**
   * Returns the epoch seconds of an HTTP date, or {@link #INVALID}. Throws for a zone that RFC 822
   * lacks.
   */
  public static long parseHttpSeconds(String text) {
    var date = text.length() > MAX_HTTP_DATE_LENGTH ? null : DateFormatter.parseHttpDate(text);
    if (date == null) {
      return INVALID;
    }
    // The parser reads every zone as GMT.
    Matcher zone = HTTP_DATE_ZONE.matcher(text);
    if (!zone.find()) {
      return date.toInstant().getEpochSecond();
    }
    return date.toInstant().getEpochSecond() - parseZone(zone.group(1)).getTotalSeconds();
  }

  /** Other abbreviations are ambiguous, and without its date a condition would be ignored. */
  private static ZoneOffset parseZone(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    try {
      return switch (name) {
        case "GMT", "UT", "UTC" -> ZoneOffset.UTC;
        case "EDT" -> ZoneOffset.ofHours(-4);
        case "EST", "CDT" -> ZoneOffset.ofHours(-5);
        case "CST", "MDT" -> ZoneOffset.ofHours(-6);
        case "MST", "PDT" -> ZoneOffset.ofHours(-7);
        case "PST" -> ZoneOffset.ofHours(-8);
        default -> ZoneOffset.of(name.replaceFirst("^(GMT|UTC)", ""));
      };
    } catch (DateTimeException e) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "The zone " + text + " of a date is unknown. Use GMT or an offset such as +0200.");
    }
  }

  /** Returns the epoch seconds of {@code 19941106T084937Z}, or {@link #INVALID}. */
  public static long parseSigningSeconds(CharSequence text) {
    if (text.length() != 16 || text.charAt(8) != 'T' || text.charAt(15) != 'Z') {
      return INVALID;
    }
    int date = (int) Decimals.parse(text, 0, 8);
    int time = (int) Decimals.parse(text, 9, 15);
    try {
      return LocalDateTime.of(
              date / 10_000,
              date / 100 % 100,
              date % 100,
              time / 10_000,
              time / 100 % 100,
              time % 100)
          .toEpochSecond(ZoneOffset.UTC);
    } catch (DateTimeException e) {
      return INVALID;
    }
  }

  private static void writeTimeOfDay(byte[] output, int offset, long epochMillis) {
    int seconds = (int) (Math.floorMod(epochMillis, DAY_MILLIS) / 1000);
    writeDigits(output, offset, 2, seconds / 3600);
    writeDigits(output, offset + 3, 2, seconds / 60 % 60);
    writeDigits(output, offset + 6, 2, seconds % 60);
  }

  private static void writeDigits(byte[] output, int offset, int width, int value) {
    for (int index = offset + width - 1; index >= offset; index--) {
      output[index] = (byte) ('0' + value % 10);
      value /= 10;
    }
  }
}
