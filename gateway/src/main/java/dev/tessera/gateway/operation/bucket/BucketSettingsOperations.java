package dev.tessera.gateway.operation.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.metadata.BucketSettingsClient;
import dev.tessera.gateway.operation.request.CallAppliedException;
import dev.tessera.gateway.operation.request.LockDocuments;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The operations on a bucket's versioning state, object lock configuration and lifecycle rules. */
public record BucketSettingsOperations(Store store) {
  private static final String VERSIONING_ROOT = "VersioningConfiguration";
  private static final int MAX_DOCUMENT_BYTES = 4 << 10;

  public CompletableFuture<S3Response> getVersioning(Request request) {
    return getSettings(request)
        .thenApply(settings ->
            S3Response.ofXml(
                new XmlWriter(VERSIONING_ROOT)
                    .writeElement(
                        "Status",
                        switch (settings.versioning()) {
                          case NEVER_ENABLED -> null;
                          case ENABLED -> "Enabled";
                          case SUSPENDED -> "Suspended";
                        })));
  }

  public CompletableFuture<S3Response> putVersioning(Request request) {
    return store
        .bodies()
        .readXml(request, MAX_DOCUMENT_BYTES, VERSIONING_ROOT)
        .thenApply(BucketSettingsOperations::parseVersioning)
        .thenCompose(versioning ->
            changeSettings(
                request,
                settings -> {
                  if (settings.lockEnabled() && versioning != BucketSettings.Versioning.ENABLED) {
                    throw S3Error.INVALID_BUCKET_STATE.withMessage(
                        "Versioning cannot be suspended in a bucket with object lock.");
                  }
                  return settings.withVersioning(versioning);
                }))
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> getLockConfiguration(Request request) {
    return getSettings(request)
        .thenApply(settings -> {
          if (!settings.lockEnabled()) {
            throw S3Error.OBJECT_LOCK_CONFIGURATION_NOT_FOUND.withMessage(
                "The bucket has no object lock configuration.");
          }
          return S3Response.ofXml(LockDocuments.writeConfiguration(settings.defaultRetention()));
        });
  }

  public CompletableFuture<S3Response> putLockConfiguration(Request request) {
    return store
        .bodies()
        .readXml(request, MAX_DOCUMENT_BYTES, LockDocuments.CONFIGURATION_ROOT)
        .thenCompose(document -> {
          BucketSettings.DefaultRetention bucketDefault =
              LockDocuments.parseConfiguration(document);
          return changeSettings(
              request,
              settings -> {
                if (settings.versioning() != BucketSettings.Versioning.ENABLED) {
                  throw S3Error.INVALID_BUCKET_STATE.withMessage(
                      "Object lock requires that versioning is enabled.");
                }
                return settings.withLock(bucketDefault);
              });
        })
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> getLifecycle(Request request) {
    return getSettings(request)
        .thenApply(settings -> {
          List<LifecycleRule> rules = settings.decodeRules();
          if (rules.isEmpty()) {
            throw S3Error.NO_SUCH_LIFECYCLE_CONFIGURATION.withMessage(
                "The bucket has no lifecycle configuration.");
          }
          return S3Response.ofXml(LifecycleDocuments.writeRules(rules));
        });
  }

  public CompletableFuture<S3Response> putLifecycle(Request request) {
    return store
        .bodies()
        .readBody(request, LifecycleDocuments.MAX_DOCUMENT_BYTES, LifecycleDocuments::parseRules)
        .thenCompose(rules -> changeSettings(request, settings -> settings.withRules(rules)))
        .thenApply(_ -> new S3Response(200));
  }

  public CompletableFuture<S3Response> deleteLifecycle(Request request) {
    return store
        .bodies()
        .readEmptyBody(request)
        .thenCompose(_ -> changeSettings(request, settings -> settings.withRules(List.of())))
        .thenApply(_ -> new S3Response(204));
  }

  public CompletableFuture<BucketSettings> getSettings(Request request) {
    return store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket -> new BucketSettingsClient(store.metadata()).getSettings(bucket.id()));
  }

  /** Checks the attempt after the settings were read, so a retry's commit fails its revision. */
  public CompletableFuture<BucketSettings> changeSettings(
      Request request, UnaryOperator<BucketSettings> change) {
    return store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket ->
                new BucketSettingsClient(store.metadata())
                    .changeSettings(
                        bucket.id(), change, mutation -> commitChange(request, mutation)));
  }

  /** Fails with {@link CallAppliedException} if an earlier attempt has made the change. */
  private CompletableFuture<MutationResult> commitChange(Request request, Mutation mutation) {
    return store
        .retries()
        .checkSettingsChange(request)
        .thenCompose(_ -> request.recheckAuthorization())
        .thenCompose(_ -> store.writeSettings(request, mutation))
        .thenCompose(result ->
            result.status() == MutationStatus.CALL_APPLIED
                // A read copies the settings to the ranges that the earlier attempt has missed.
                ? getSettings(request).thenCompose(_ -> failedFuture(new CallAppliedException()))
                : completedFuture(result));
  }

  private static BucketSettings.Versioning parseVersioning(XmlElement document) {
    String mfaDelete = document.checkChildren("Status", "MfaDelete").findText("MfaDelete");
    if (mfaDelete != null && !mfaDelete.equals("Disabled")) {
      throw S3Error.NOT_IMPLEMENTED.withMessage("MfaDelete=" + mfaDelete + " is not supported.");
    }
    return switch (document.getText("Status")) {
      case "Enabled" -> BucketSettings.Versioning.ENABLED;
      case "Suspended" -> BucketSettings.Versioning.SUSPENDED;
      default -> throw S3Error.MALFORMED_XML.withMessage("Status must be Enabled or Suspended.");
    };
  }
}
