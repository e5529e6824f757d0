package dev.tessera.gateway.operation.attribute;

import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.VersionHeaders;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Object tags: their three operations, and their forms in a header and in XML. */
public record Tagging(Store store) {
  public static final String ROOT = "Tagging";
  private static final int MAX_TAG_COUNT = 10;
  private static final int MAX_KEY_LENGTH = 128;
  private static final int MAX_VALUE_LENGTH = 256;
  private static final int MAX_DOCUMENT_BYTES = 64 << 10;

  public static List<Attribute> parseHeader(S3Request request) {
    String header = request.getHeader(AmzHeaders.TAGGING);
    return header == null
        ? List.of()
        : validateTags(
            QueryParameter.parseAll(header).stream()
                .map(tag -> new Attribute(tag.name(), tag.value()))
                .toList());
  }

  public static List<Attribute> parseDocument(XmlElement document) {
    List<XmlElement> tagSets = document.checkChildren("TagSet").children();
    if (tagSets.size() != 1) {
      throw S3Error.MALFORMED_XML.withMessage("Tagging requires one TagSet element.");
    }
    return parseTags(tagSets.getFirst().checkRepeatableChildren("Tag"));
  }

  public static XmlWriter writeTags(XmlWriter xml, List<Attribute> tags) {
    for (Attribute tag : tags) {
      xml.openElement("Tag")
          .writeElement("Key", tag.name())
          .writeElement("Value", tag.value())
          .closeElement("Tag");
    }
    return xml;
  }

  /** Parses the {@code Tag} children of {@code parent}. */
  public static List<Attribute> parseTags(XmlElement parent) {
    return validateTags(
        parent.getChildren("Tag").stream()
            .map(tag -> tag.checkChildren("Key", "Value"))
            .map(tag -> new Attribute(tag.getText("Key"), tag.getText("Value")))
            .toList());
  }

  public CompletableFuture<S3Response> getTags(Request request) {
    return store
        .objects()
        .getObject(request)
        .thenApply(object -> {
          XmlWriter xml = new XmlWriter(ROOT).openElement("TagSet");
          writeTags(xml, object.tags()).closeElement("TagSet");
          return VersionHeaders.setVersion(S3Response.ofXml(xml), object.version());
        });
  }

  public CompletableFuture<S3Response> putTags(Request request) {
    return store
        .bodies()
        .readXml(request, MAX_DOCUMENT_BYTES, ROOT)
        .thenCompose(document -> setTags(request, parseDocument(document), 200));
  }

  public CompletableFuture<S3Response> deleteTags(Request request) {
    return store.bodies().readEmptyBody(request).thenCompose(_ -> setTags(request, List.of(), 204));
  }

  private CompletableFuture<S3Response> setTags(Request request, List<Attribute> tags, int status) {
    VersionId id = VersionHeaders.findVersionId(request.head);
    return store
        .writes()
        .admitAndCommit(request, request.head.key(), key -> new Mutation.SetTags(key, tags, id))
        .thenApply(result -> VersionHeaders.setVersion(new S3Response(status), result.version()));
  }

  private static List<Attribute> validateTags(List<Attribute> tags) {
    if (tags.size() > MAX_TAG_COUNT
        || tags.stream().map(Attribute::name).distinct().count() < tags.size()) {
      throw S3Error.INVALID_TAG.withMessage(
          "An object has at most " + MAX_TAG_COUNT + " tags, with distinct keys.");
    }
    for (Attribute tag : tags) {
      if (tag.name().isEmpty()
          || tag.name().length() > MAX_KEY_LENGTH
          || tag.value().length() > MAX_VALUE_LENGTH
          || (tag.name() + tag.value()).chars().anyMatch(Tagging::isUnprintable)) {
        throw S3Error.INVALID_TAG.withMessage(
            "A tag key has 1 to "
                + MAX_KEY_LENGTH
                + " printable characters, and a value at most "
                + MAX_VALUE_LENGTH
                + ".");
      }
    }
    return tags.stream().sorted(Comparator.comparing(Attribute::name)).toList();
  }

  /** XML cannot carry U+FFFE and U+FFFF, so GetObjectTagging could not return them. */
  private static boolean isUnprintable(int character) {
    return Character.isISOControl(character) || character >= 0xfffe;
  }
}
