package dev.tessera.gateway.operation.tenant;

import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.protocol.tenant.TenantUsage;
import dev.tessera.protocol.tenant.Usage;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import org.jspecify.annotations.Nullable;

/** The XML documents and the parameters of the requests about tenants. */
final class TenantDocuments {
  static final String CONFIGURATION_ROOT = "TenantConfiguration";
  static final String QUOTA_ROOT = "Quota";
  static final int MAX_DOCUMENT_BYTES = 4 << 10;

  private static final String RETENTION = "DeletionRetentionSeconds";

  /** Sums of sizes then stay far below the limit of a long. */
  private static final long MAX_QUOTA_BYTES = 999_999_999_999_999_999L;

  private TenantDocuments() {}

  /** {@code Status} is ignored, so that the result of a GET can be sent back. */
  static TenantSettings parseConfiguration(XmlElement document) {
    document.checkChildren("Depth", "QuotaBytes", RETENTION, "Status");
    return new TenantSettings(
        (int) parseNumber(document, "Depth", 1, TenantSettings.MAX_DEPTH),
        document.findText("QuotaBytes") == null
            ? null
            : new Quota(parseNumber(document, "QuotaBytes", 0, MAX_QUOTA_BYTES)),
        document.findText(RETENTION) == null
            ? TenantSettings.MAX_RETENTION_SECONDS
            : parseNumber(document, RETENTION, 1, TenantSettings.MAX_RETENTION_SECONDS));
  }

  static XmlWriter writeConfiguration(TenantSettings settings, boolean isCounted) {
    return writeQuota(
            new XmlWriter(CONFIGURATION_ROOT).writeElement("Depth", settings.depth()),
            settings.defaultQuota())
        .writeElement(RETENTION, settings.retentionSeconds())
        .writeElement("Status", isCounted ? "Ready" : "Counting");
  }

  static Quota parseQuota(XmlElement document) {
    return new Quota(parseNumber(document.checkChildren("Bytes"), "Bytes", 0, MAX_QUOTA_BYTES));
  }

  static XmlWriter writeUsage(XmlWriter xml, ListingQuery query, TenantUsage entry) {
    Usage usage = entry.usage();
    return writeQuota(
        query
            .writeName(xml, "Prefix", entry.tenant().getName())
            .writeElement("ObjectCount", usage.objectCount())
            .writeElement("CurrentBytes", usage.currentBytes())
            .writeElement("NoncurrentBytes", usage.noncurrentBytes())
            .writeElement("UploadBytes", usage.uploadBytes()),
        entry.quota());
  }

  /** A policy that allows a listing only with a delimiter must not allow the keys below it. */
  static ListingQuery parseListing(S3Request head) {
    ListingQuery query = ListingQuery.parse(head, "max-keys");
    if (!query.delimiter().isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.withMessage("This request takes no delimiter.");
    } else if (query.maxEntries() == 0) {
      throw S3Error.INVALID_ARGUMENT.withMessage("max-keys must be at least 1.");
    }
    return query;
  }

  private static XmlWriter writeQuota(XmlWriter xml, @Nullable Quota quota) {
    return quota == null ? xml : xml.writeElement("QuotaBytes", quota.bytes());
  }

  private static long parseNumber(XmlElement document, String name, long min, long max) {
    long value = Decimals.parse(document.getText(name).strip());
    if (value < min || value > max) {
      throw S3Error.INVALID_ARGUMENT.withMessage(
          name + " must be a whole number from " + min + " to " + max + ".");
    }
    return value;
  }
}
