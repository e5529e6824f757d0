package dev.tessera.gateway.operation.bucket;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.operation.listing.ListingQuery;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.s3.DisabledAcls;
import dev.tessera.s3.FixedSetting;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operations on ACLs and on the other settings that no request can change. */
public record FixedSettings(Store store, BucketOperations buckets) {
  private static final int MAX_ACL_BYTES = 64 << 10;

  public CompletableFuture<S3Response> getSetting(Request request) {
    FixedSetting setting = requireNonNull(FixedSetting.find(request.head));
    return buckets.requireBucket(request).thenApply(_ -> S3Response.ofXml(createDocument(setting)));
  }

  public CompletableFuture<S3Response> getObjectAcl(Request request) {
    return requireTarget(request)
        .thenApply(_ -> S3Response.ofXml(createDocument(FixedSetting.ACL)));
  }

  /** Succeeds, and writes nothing, if the request asks for the ACL that everything has. */
  public CompletableFuture<S3Response> putAcl(Request request) {
    return store
        .bodies()
        .readBody(request, MAX_ACL_BYTES, Function.identity())
        .thenAccept(body -> checkAcl(request.head, body))
        .thenCompose(_ -> requireTarget(request))
        .thenApply(_ -> new S3Response(200));
  }

  private CompletableFuture<?> requireTarget(Request request) {
    return request.head.key().isEmpty()
        ? buckets.requireBucket(request)
        : store.objects().getObject(request);
  }

  /** Returns the setting's document, or throws the error for an absent one. */
  private static XmlWriter createDocument(FixedSetting setting) {
    return switch (setting) {
      case ACCELERATE -> new XmlWriter("AccelerateConfiguration");
      case ACL ->
          new XmlWriter("AccessControlPolicy")
              .writeMarkup(
                  "<Owner>" + ListingQuery.OWNER_DETAILS + "</Owner><AccessControlList><Grant>")
              .writeMarkup("<Grantee xmlns:xsi=\"http://www.w3.org/2001/XMLSchema-instance\"")
              .writeMarkup(
                  " xsi:type=\"CanonicalUser\">" + ListingQuery.OWNER_DETAILS + "</Grantee>")
              .writeMarkup("<Permission>FULL_CONTROL</Permission></Grant></AccessControlList>");
      case LOGGING -> new XmlWriter("BucketLoggingStatus");
      case OWNERSHIP_CONTROLS ->
          new XmlWriter("OwnershipControls")
              .openElement("Rule")
              .writeElement("ObjectOwnership", "BucketOwnerEnforced")
              .closeElement("Rule");
      case REQUEST_PAYMENT ->
          new XmlWriter("RequestPaymentConfiguration").writeElement("Payer", "BucketOwner");
      case REPLICATION -> throw createAbsence(setting, S3Error.REPLICATION_CONFIGURATION_NOT_FOUND);
      case TAGGING -> throw createAbsence(setting, S3Error.NO_SUCH_TAG_SET);
      case WEBSITE -> throw createAbsence(setting, S3Error.NO_SUCH_WEBSITE_CONFIGURATION);
    };
  }

  private static S3Exception createAbsence(FixedSetting setting, S3Error error) {
    return error.withMessage("The bucket has no " + setting.getSubresource() + " configuration.");
  }

  /** Throws unless the body of PutObjectAcl or PutBucketAcl asks for the ACL that exists. */
  private static void checkAcl(S3Request request, byte[] body) {
    if (body.length == 0 && request.headers().contains("x-amz-acl")) {
      return;
    }
    List<XmlElement> grants =
        XmlElement.parse(body, "AccessControlPolicy").getChildren("AccessControlList").stream()
            .flatMap(list -> list.getChildren("Grant").stream())
            .toList();
    if (grants.isEmpty() || !grants.stream().allMatch(FixedSettings::isOwnersFullControl)) {
      throw DisabledAcls.createRejection(S3Error.ACCESS_CONTROL_LIST_NOT_SUPPORTED);
    }
  }

  private static boolean isOwnersFullControl(XmlElement grant) {
    return grant.getText("Permission").equals("FULL_CONTROL")
        && grant.getChildren("Grantee").stream()
            .map(grantee -> grantee.getTexts("ID"))
            .toList()
            .equals(List.of(List.of(ListingQuery.OWNER_ID)));
  }
}
