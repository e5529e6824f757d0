package dev.tessera.gateway.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's protection against public access. ACLs are disabled, so their two flags are only
 * stored.
 *
 * @param blocksPublicPolicy whether a new public policy is refused
 * @param restrictsPublicBuckets whether the public statements of the policy have no effect
 */
public record PublicAccessBlock(
    boolean blocksPublicAcls,
    boolean ignoresPublicAcls,
    boolean blocksPublicPolicy,
    boolean restrictsPublicBuckets) {
  /** The name of the bucket's configuration document. A bucket without one blocks everything. */
  public static final String DOCUMENT_NAME = "publicAccessBlock";

  /** The document after DeletePublicAccessBlock. */
  public static final String DELETED_DOCUMENT = "none";

  public static final String ROOT = "PublicAccessBlockConfiguration";
  private static final String BLOCK_ACLS = "BlockPublicAcls";
  private static final String IGNORE_ACLS = "IgnorePublicAcls";
  private static final String BLOCK_POLICY = "BlockPublicPolicy";
  private static final String RESTRICT_BUCKETS = "RestrictPublicBuckets";

  /** Returns null if the configuration of {@code bucket} was deleted. */
  public static @Nullable PublicAccessBlock findInBucket(Bucket bucket) {
    String document = bucket.findDocument(DOCUMENT_NAME);
    if (document == null) {
      return new PublicAccessBlock(true, true, true, true);
    }
    return document.equals(DELETED_DOCUMENT)
        ? null
        : parse(XmlElement.parse(document.getBytes(UTF_8), ROOT));
  }

  public static PublicAccessBlock parse(XmlElement document) {
    document.checkChildren(BLOCK_ACLS, IGNORE_ACLS, BLOCK_POLICY, RESTRICT_BUCKETS);
    return new PublicAccessBlock(
        parseFlag(document, BLOCK_ACLS),
        parseFlag(document, IGNORE_ACLS),
        parseFlag(document, BLOCK_POLICY),
        parseFlag(document, RESTRICT_BUCKETS));
  }

  public XmlWriter toXml() {
    return new XmlWriter(ROOT)
        .writeElement(BLOCK_ACLS, blocksPublicAcls)
        .writeElement(IGNORE_ACLS, ignoresPublicAcls)
        .writeElement(BLOCK_POLICY, blocksPublicPolicy)
        .writeElement(RESTRICT_BUCKETS, restrictsPublicBuckets);
  }

  private static boolean parseFlag(XmlElement document, String name) {
    String text = document.findText(name);
    if (text == null || text.strip().equalsIgnoreCase("false")) {
      return false;
    } else if (text.strip().equalsIgnoreCase("true")) {
      return true;
    }
    throw S3Error.MALFORMED_XML.withMessage(name + " must be true or false.");
  }
}
