package dev.tessera.gateway.operation.request;

import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.object.ObjectLock;
import dev.tessera.protocol.object.Retention;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.Timestamps;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Object lock in XML and in headers. */
public final class LockDocuments {
  public static final String CONFIGURATION_ROOT = "ObjectLockConfiguration";
  public static final AsciiString MODE = AsciiString.cached("x-amz-object-lock-mode");
  public static final AsciiString RETAIN_UNTIL =
      AsciiString.cached("x-amz-object-lock-retain-until-date");
  public static final AsciiString LEGAL_HOLD = AsciiString.cached("x-amz-object-lock-legal-hold");
  static final AsciiString BYPASS_GOVERNANCE =
      AsciiString.cached("x-amz-bypass-governance-retention");
  public static final AsciiString LOCK_ENABLED =
      AsciiString.cached("x-amz-bucket-object-lock-enabled");

  private static final int MAX_DEFAULT_YEARS = 100;
  private static final int MAX_DEFAULT_DAYS = 36_500;

  private LockDocuments() {}

  public static boolean parseFlag(S3Request head, AsciiString header) {
    String value = head.headers().get(header, "false");
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw S3Error.INVALID_ARGUMENT.withMessage(header + "=" + value + " must be true or false.");
    }
    return value.equalsIgnoreCase("true");
  }

  /** Returns the lock that an upload requests, or null. */
  public static @Nullable ObjectLock parseHeaders(S3Request head, Store store) {
    String mode = head.getHeader(MODE);
    String date = head.getHeader(RETAIN_UNTIL);
    String legalHold = head.getHeader(LEGAL_HOLD);
    if ((mode == null) != (date == null)) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          MODE + " and " + RETAIN_UNTIL + " require each other.");
    }
    return mode == null && legalHold == null
        ? null
        : new ObjectLock(
            mode == null || date == null
                ? null
                : createRetention(mode, date, store.getCurrentMillis(), S3Error.INVALID_ARGUMENT),
            legalHold == null
                ? ObjectLock.LegalHold.UNSET
                : parseLegalHold(legalHold, S3Error.INVALID_ARGUMENT));
  }

  /** Returns null for the empty document, which removes a retention. */
  public static @Nullable Retention parseRetention(XmlElement document, long nowMillis) {
    return document.checkChildren("Mode", "RetainUntilDate").children().isEmpty()
        ? null
        : createRetention(
            document.getText("Mode"),
            document.getText("RetainUntilDate"),
            nowMillis,
            S3Error.MALFORMED_XML);
  }

  public static ObjectLock.LegalHold parseLegalHold(String text, S3Error error) {
    if (!text.equals("ON") && !text.equals("OFF")) {
      throw error.withMessage("legalHold=" + text + " must be ON or OFF.");
    }
    return ObjectLock.LegalHold.valueOf(text);
  }

  /** Returns the default retention, or null if the configuration has none. */
  public static BucketSettings.@Nullable DefaultRetention parseConfiguration(XmlElement document) {
    if (!document
        .checkChildren("ObjectLockEnabled", "Rule")
        .getText("ObjectLockEnabled")
        .equals("Enabled")) {
      throw S3Error.MALFORMED_XML.withMessage("ObjectLockEnabled must be Enabled.");
    }
    XmlElement rule = document.findChild("Rule");
    if (rule == null) {
      return null;
    }
    XmlElement retention = rule.checkChildren("DefaultRetention").findChild("DefaultRetention");
    if (retention == null
        || retention.checkChildren("Mode", "Days", "Years").children().size() != 2) {
      throw S3Error.MALFORMED_XML.withMessage(
          "DefaultRetention requires Mode, and either Days or Years.");
    }
    return new BucketSettings.DefaultRetention(
        parseMode(retention.getText("Mode"), S3Error.MALFORMED_XML),
        parsePeriod(retention, "Days", MAX_DEFAULT_DAYS),
        parsePeriod(retention, "Years", MAX_DEFAULT_YEARS));
  }

  public static XmlWriter writeConfiguration(BucketSettings.@Nullable DefaultRetention retention) {
    XmlWriter xml = new XmlWriter(CONFIGURATION_ROOT).writeElement("ObjectLockEnabled", "Enabled");
    return retention == null
        ? xml
        : xml.openElement("Rule")
            .openElement("DefaultRetention")
            .writeElement("Mode", retention.mode().name())
            .writeElement(
                retention.days() > 0 ? "Days" : "Years",
                Math.max(retention.days(), retention.years()))
            .closeElement("DefaultRetention")
            .closeElement("Rule");
  }

  private static Retention createRetention(
      String modeText, String date, long nowMillis, S3Error syntaxError) {
    Retention.Mode mode = parseMode(modeText, syntaxError);
    long untilMillis = Timestamps.parseIsoMillis(date);
    if (untilMillis == Timestamps.INVALID) {
      throw syntaxError.withMessage("retainUntilDate=" + date + " must be an ISO 8601 timestamp.");
    } else if (untilMillis <= nowMillis) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          "retainUntilDate=" + date + " must be in the future.");
    }
    return new Retention(mode, untilMillis);
  }

  private static Retention.Mode parseMode(String text, S3Error error) {
    if (!text.equals("GOVERNANCE") && !text.equals("COMPLIANCE")) {
      throw error.withMessage("mode=" + text + " must be GOVERNANCE or COMPLIANCE.");
    }
    return Retention.Mode.valueOf(text);
  }

  private static int parsePeriod(XmlElement retention, String name, int maxValue) {
    String text = retention.findText(name);
    long value = text == null ? 0 : Decimals.parse(text.trim());
    if (text != null && (value < 1 || value > maxValue)) {
      throw S3Error.INVALID_RETENTION_PERIOD.withMessage(
          name + "=" + text + " must be from 1 to " + maxValue + ".");
    }
    return (int) value;
  }
}
