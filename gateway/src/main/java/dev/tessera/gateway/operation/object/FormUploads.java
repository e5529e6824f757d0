package dev.tessera.gateway.operation.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.gateway.operation.attribute.StoredHeaders;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.request.Authenticator;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.request.UploadOperation;
import dev.tessera.gateway.transfer.ContentWriter;
import dev.tessera.protocol.cluster.Action;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.object.Attribute;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.s3.AmzHeaders;
import dev.tessera.s3.Names;
import dev.tessera.s3.Operation;
import dev.tessera.s3.PercentEncoding;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.UnsupportedHeaders;
import dev.tessera.s3.browser.MultipartForm;
import dev.tessera.s3.browser.PostPolicy;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.payload.PayloadDigests;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** PostObject: an upload from an HTML form, which carries its signature in its fields. */
public record FormUploads(Store store, Authenticator authenticator) {
  public CompletableFuture<S3Response> postObject(Request request) {
    UnsupportedHeaders.checkFormHeaders(request.head);
    String contentType = request.head.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    return MultipartForm.open(contentType, request.exchange.getBody())
        .thenCompose(form -> {
          Map<String, String> fields = completeFields(request, form);
          return authenticator
              .authenticateForm(request, fields)
              .thenCompose(policy -> uploadFile(request, form, fields, policy));
        });
  }

  /** Returns the form's fields with the bucket, as its policy sees them. */
  private static Map<String, String> completeFields(Request request, MultipartForm form) {
    Map<String, String> fields = form.getFields();
    String name = Names.checkKeyLength(PostPolicy.getField(fields, "key"));
    if (name.isEmpty()) {
      throw S3Error.INVALID_ARGUMENT.withMessage("The key must not be empty.");
    }
    fields.put("bucket", request.head.bucket());
    return fields;
  }

  private CompletableFuture<S3Response> uploadFile(
      Request request, MultipartForm form, Map<String, String> fields, PostPolicy policy) {
    String name = PostPolicy.getField(fields, "key");
    S3Request put = toPutRequest(request.head, name, fields);
    request.formHead = put;
    request.checkAuthorization(
        () -> Authorizer.authorizeRequest(request, Operation.POST_OBJECT, put));
    UnsupportedHeaders.checkRequest(put, Operation.POST_OBJECT);
    store.keys().acceptHeaders(request, put, Operation.POST_OBJECT);
    String tagging = fields.get("tagging");
    List<Attribute> tags =
        tagging == null
            ? Tagging.parseHeader(put)
            : Tagging.parseDocument(XmlElement.parse(tagging.getBytes(UTF_8), Tagging.ROOT));
    if (!tags.isEmpty()) {
      request.checkAuthorization(
          () -> Authorizer.requireAction(request, Action.PUT_OBJECT_TAGGING, put.bucket(), name));
    }
    String redirect =
        AmzHeaders.toHeaderValue(
            "success_action_redirect", fields.getOrDefault("success_action_redirect", ""));
    NewObject target =
        new NewObject(
            name,
            StoredHeaders.extractHeaders(put),
            tags,
            Condition.NONE,
            LockDocuments.parseHeaders(put, store));
    UploadOperation.Input input =
        new UploadOperation.Input(
            form,
            PayloadDigests.create(
                put,
                null,
                DeclaredChecksum.findChecksum(put),
                DeclaredChecksum.findRequestedAlgorithm(put)),
            new ContentWriter.Limits(
                policy.minFileBytes(),
                Math.min(policy.maxFileBytes(), ContentWriter.MAX_LENGTH),
                NewObject.LIMITS.inlineBytes()));
    return target
        .upload(store, request, input)
        .thenApply(commit -> {
          ObjectRecord object = NewObject.getCommittedObject(commit.mutation(), commit.result());
          String etag = object.summary().etag();
          S3Response response =
              redirect.isEmpty()
                  ? createResponse(put, etag, fields.getOrDefault("success_action_status", ""))
                  : createRedirect(put, etag, redirect);
          return NewObject.setResponseHeaders(request, response, object);
        });
  }

  /** Returns the PUT request whose headers say what the form's fields say. */
  private static S3Request toPutRequest(S3Request post, String name, Map<String, String> fields) {
    S3Request put =
        new S3Request(
            post.method(),
            post.rawPath(),
            post.virtualHosted(),
            post.bucket(),
            name,
            List.of(),
            new RequestHeaders());
    fields.forEach((field, value) -> {
      if (field.equals("acl")) {
        AmzHeaders.addAsHeader(put, "x-amz-acl", value);
      } else if (field.startsWith(AmzHeaders.PREFIX)
          || field.startsWith("if-")
          || field.equals("content-md5")
          || StoredHeaders.CONTENT_HEADERS.stream()
              .anyMatch(header -> header.contentEquals(field))) {
        AmzHeaders.addAsHeader(put, field, value);
      }
    });
    return put;
  }

  private static S3Response createResponse(S3Request put, String etag, String status) {
    String location = put.formatObjectPath();
    if (!status.equals("201")) {
      return new S3Response(status.equals("200") ? 200 : 204)
          .setHeader(HttpHeaderNames.LOCATION, location);
    }
    return new S3Response(201)
        .setHeader(HttpHeaderNames.LOCATION, location)
        .setXml(
            XmlWriter.createUnqualified("PostResponse")
                .writeElement("Location", location)
                .writeElement("Bucket", put.bucket())
                .writeElement("Key", put.key())
                .writeEtag(etag));
  }

  private static S3Response createRedirect(S3Request put, String etag, String url) {
    return new S3Response(303)
        .setHeader(
            HttpHeaderNames.LOCATION,
            url
                + (url.contains("?") ? "&" : "?")
                + "bucket="
                + put.bucket()
                + "&key="
                + PercentEncoding.encodeQueryComponent(put.key())
                + "&etag=%22"
                + etag
                + "%22");
  }
}
