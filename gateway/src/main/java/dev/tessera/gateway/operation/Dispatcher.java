package dev.tessera.gateway.operation;

import dev.tessera.gateway.admission.Admission;
import dev.tessera.gateway.encryption.EncryptionSettings;
import dev.tessera.gateway.operation.attribute.Tagging;
import dev.tessera.gateway.operation.bucket.BucketOperations;
import dev.tessera.gateway.operation.bucket.BucketSettingsOperations;
import dev.tessera.gateway.operation.bucket.Cors;
import dev.tessera.gateway.operation.bucket.DefaultEncryption;
import dev.tessera.gateway.operation.bucket.FixedSettings;
import dev.tessera.gateway.operation.bucket.PolicyOperations;
import dev.tessera.gateway.operation.listing.ListObjectsOperation;
import dev.tessera.gateway.operation.listing.UploadListing;
import dev.tessera.gateway.operation.listing.VersionListing;
import dev.tessera.gateway.operation.notification.NotificationOperations;
import dev.tessera.gateway.operation.object.BatchDeletions;
import dev.tessera.gateway.operation.object.Copies;
import dev.tessera.gateway.operation.object.DeleteObjectOperation;
import dev.tessera.gateway.operation.object.FormUploads;
import dev.tessera.gateway.operation.object.GetObjectOperation;
import dev.tessera.gateway.operation.object.MultipartUploads;
import dev.tessera.gateway.operation.object.ObjectLocks;
import dev.tessera.gateway.operation.object.PutObjectOperation;
import dev.tessera.gateway.operation.request.Authenticator;
import dev.tessera.gateway.operation.request.Authorizer;
import dev.tessera.gateway.operation.request.BucketChanges;
import dev.tessera.gateway.operation.request.BucketResolver;
import dev.tessera.gateway.operation.request.ChangeAuditor;
import dev.tessera.gateway.operation.request.DataKeys;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.RetryDeduplicator;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.operation.tenant.EarlyQuotaCheck;
import dev.tessera.gateway.operation.tenant.ListChangesOperation;
import dev.tessera.gateway.operation.tenant.TenantDepths;
import dev.tessera.gateway.operation.tenant.TenantOperations;
import dev.tessera.gateway.session.SessionTokens;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.gateway.transfer.TransferResources;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.s3.Operation;
import dev.tessera.s3.Router;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.S3Request;
import dev.tessera.s3.UnsupportedHeaders;
import dev.tessera.s3.server.Exchange;
import dev.tessera.s3.server.RequestHandler;
import dev.tessera.s3.server.S3Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes each request of one event loop through authentication and authorization to its operation.
 */
public final class Dispatcher implements RequestHandler {
  /** A connection reads this much by itself, so a wait does not postpone the write's deadline. */
  private static final int MAX_DEFERRED_BODY_BYTES = 32 << 10;

  private final @Nullable String domain;
  private final RequestFinisher finisher;
  private final Store store;

  private final Authenticator authenticator;
  private final BucketOperations buckets;
  private final FixedSettings fixedSettings;
  private final BatchDeletions batchDeletions;
  private final VersionListing versionListing;
  private final BucketSettingsOperations bucketSettings;
  private final ObjectLocks locks;
  private final UploadListing uploadListing;
  private final MultipartUploads uploads;
  private final Copies copies;
  private final Tagging tagging;
  private final Cors cors;
  private final DefaultEncryption encryption;
  private final PolicyOperations policies;
  private final FormUploads forms;
  private final TokenService tokenService;
  private final TenantOperations tenants;
  private final EarlyQuotaCheck quotaCheck;
  private final NotificationOperations notifications;

  /**
   * What operations need to know of the gateway's settings.
   *
   * @param domain the host name whose subdomains name buckets, or null
   * @param callRenewalMillis the period in which a running upload renews its SDK call's row
   */
  public record Settings(
      String region,
      @Nullable String domain,
      long callRenewalMillis,
      EncryptionSettings encryption) {
    public Settings(String region, @Nullable String domain) {
      this(region, domain, RetryDeduplicator.DEFAULT_RENEWAL_MILLIS);
    }

    public Settings(String region, @Nullable String domain, long callRenewalMillis) {
      this(region, domain, callRenewalMillis, EncryptionSettings.DEFAULT);
    }
  }

  public Dispatcher(
      Settings settings,
      Backends backends,
      TransferResources transfers,
      Admission admission,
      Function<String, @Nullable AccessKey> accessKeys,
      RequestRecorder recorder) {
    this.domain = settings.domain;

    BucketResolver resolver = new BucketResolver(backends.buckets(), backends.metadata());
    RetryDeduplicator retries =
        new RetryDeduplicator(
            backends.buckets(),
            resolver,
            backends.metadata(),
            transfers,
            settings.callRenewalMillis);
    store =
        new Store(
            backends.metadata(),
            resolver,
            retries,
            new BucketChanges(backends.buckets(), backends.metadata(), resolver, retries),
            transfers,
            admission,
            new ChangeAuditor(backends.appendAuditEvents()),
            new DataKeys(settings.encryption, backends.metadata()));

    authenticator =
        new Authenticator(
            accessKeys,
            backends.buckets()::getCachedBucket,
            backends.findDeletedKey(),
            backends.refreshAccessKeys());
    bucketSettings = new BucketSettingsOperations(store);
    locks = new ObjectLocks(store, bucketSettings);
    tenants = new TenantOperations(store, bucketSettings, new TenantDepths(store.metadata()));
    quotaCheck = new EarlyQuotaCheck(store, tenants.depths());
    notifications =
        new NotificationOperations(
            store,
            bucketSettings,
            new NotificationOperations.Webhooks(
                backends.hasWebhook(), backends.refreshAccessKeys()),
            settings.region);
    versionListing = new VersionListing(store);
    buckets = new BucketOperations(store, bucketSettings, backends.buckets(), settings.region);
    fixedSettings = new FixedSettings(store, buckets);
    batchDeletions = new BatchDeletions(store);
    uploadListing = new UploadListing(store);
    uploads = new MultipartUploads(store);
    copies = new Copies(store, uploads);
    tagging = new Tagging(store);
    encryption = new DefaultEncryption(store);
    cors = new Cors(store, backends.buckets());
    policies = new PolicyOperations(store, backends.buckets());
    forms = new FormUploads(store, authenticator);
    tokenService = new TokenService(authenticator, new SessionTokens());
    finisher = new RequestFinisher(store, cors, recorder);
  }

  @Override
  public void handleRequest(Exchange exchange) {
    Request request;
    try {
      request =
          new Request(
              exchange, S3Request.parse(exchange.getRequest(), domain), authenticator, finisher);
    } catch (S3Exception e) {
      finisher.rejectExchange(exchange, e, System.nanoTime());
      return;
    }
    try {
      startRequest(request);
    } catch (RuntimeException | Error failure) {
      request.sendError(failure);
    }
  }

  @Override
  public void reportFailure(String requestId, Throwable failure) {
    Failures.logAbortedRequest(failure, requestId);
  }

  private void startRequest(Request request) {
    S3Request head = request.head;
    HttpMethod method = head.method();
    if (request.exchange.getRequest().mayWrite()) {
      store.retries().classifyClient(request);
      request
          .exchange
          .getBody()
          .onLastByte(() -> request.deadline = store.metadata().createDeadline());
    }
    // A preflight has no signature, and a form or STS call has its own. None can name another
    // operation.
    if (method.equals(HttpMethod.OPTIONS)
        || (method.equals(HttpMethod.POST) && head.key().isEmpty() && head.query().isEmpty())) {
      startOperation(request, routeRequest(request));
    } else if (authenticator.tryAuthenticate(request)) {
      authorizeAndStart(request);
    } else {
      authenticator
          .authenticateAfterRefresh(request)
          .thenRun(() -> authorizeAndStart(request))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              request.sendError(failure);
            }
          });
    }
  }

  private void authorizeAndStart(Request request) {
    request.exchange.recordUser(request.hashUser());
    Operation operation = routeRequest(request);
    if (operation == Operation.CREATE_BUCKET && BucketOperations.canOnlyUseBucket(request)) {
      sendOutcome(request, buckets.rejectCreation(request));
      return;
    }
    request.checkAuthorization(() -> Authorizer.authorizeRequest(request, operation, request.head));
    store.keys().acceptHeaders(request, request.head, operation);
    if (request.exchange.getRequest().mayWrite()) {
      store.retries().startAttempt(request);
    }
    long bodyLength = request.exchange.getBody().getLength();
    if (bodyLength >= 0
        && bodyLength <= MAX_DEFERRED_BODY_BYTES
        && store.admission().mustWait(request)) {
      deferOperation(request, operation);
    } else {
      checkQuotaAndStart(request, operation);
    }
  }

  private void checkQuotaAndStart(Request request, Operation operation) {
    CompletableFuture<?> check =
        operation == Operation.PUT_OBJECT || operation == Operation.UPLOAD_PART
            ? quotaCheck.checkUpload(request)
            : null;
    if (check == null) {
      startOperation(request, operation);
    } else {
      check
          .thenRun(() -> startOperation(request, operation))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              request.sendError(failure);
            }
          });
    }
  }

  private void deferOperation(Request request, Operation operation) {
    request.trace.enterStage(Stage.ADMISSION);
    Admission.Deferred deferred =
        new Admission.Deferred() {
          @Override
          public void start() {
            try {
              request.trace.enterStage(Stage.PROCESSING);
              startOperation(request, operation);
            } catch (RuntimeException | Error failure) {
              request.sendError(failure);
            }
          }

          @Override
          public void shed() {
            request.sendError(Failures.createSlowDown());
          }
        };
    store.admission().deferRequest(request, deferred);
  }

  private static Operation routeRequest(Request request) {
    Operation operation = Router.selectOperation(request.head);
    request.operation = operation;
    UnsupportedHeaders.checkRequest(request.head, operation);
    return operation;
  }

  /** The frequent operations are objects with callbacks, and the rare ones chains of futures. */
  private void startOperation(Request request, Operation operation) {
    switch (operation) {
      case GET_OBJECT, HEAD_OBJECT, GET_OBJECT_ATTRIBUTES ->
          new GetObjectOperation(store, request).execute();
      case LIST_OBJECTS, LIST_OBJECTS_V2 -> new ListObjectsOperation(store, request).execute();
      case LIST_CHANGES -> new ListChangesOperation(store, tenants.depths(), request).execute();
      case PUT_OBJECT -> PutObjectOperation.create(store, request).execute();
      case DELETE_OBJECT -> new DeleteObjectOperation(store, request).execute();
      default -> sendOutcome(request, startRareOperation(request, operation));
    }
  }

  private CompletableFuture<S3Response> startRareOperation(Request request, Operation operation) {
    return switch (operation) {
      case DELETE_OBJECTS -> batchDeletions.deleteObjects(request);
      case POST_OBJECT -> forms.postObject(request);
      case COPY_OBJECT -> copies.copyObject(request);
      case UPLOAD_PART_COPY -> copies.copyPart(request);
      case LIST_OBJECT_VERSIONS ->
          store.admitScan(request, () -> versionListing.listVersions(request));
      case LIST_MULTIPART_UPLOADS ->
          store.admitScan(request, () -> uploadListing.listUploads(request));
      case CREATE_MULTIPART_UPLOAD -> uploads.createUpload(request);
      case UPLOAD_PART -> uploads.uploadPart(request);
      case LIST_PARTS -> store.admitScan(request, () -> uploads.listParts(request));
      case COMPLETE_MULTIPART_UPLOAD -> uploads.completeUpload(request);
      case ABORT_MULTIPART_UPLOAD -> uploads.abortUpload(request);
      case GET_OBJECT_TAGGING -> tagging.getTags(request);
      case PUT_OBJECT_TAGGING -> tagging.putTags(request);
      case DELETE_OBJECT_TAGGING -> tagging.deleteTags(request);
      case ASSUME_ROLE -> tokenService.assumeRole(request);
      case LIST_BUCKETS -> buckets.listBuckets(request);
      case CREATE_BUCKET -> buckets.createBucket(request);
      case HEAD_BUCKET -> buckets.headBucket(request);
      case DELETE_BUCKET -> buckets.deleteBucket(request);
      case GET_BUCKET_LOCATION -> buckets.getLocation(request);
      case GET_BUCKET_VERSIONING -> bucketSettings.getVersioning(request);
      case PUT_BUCKET_VERSIONING -> bucketSettings.putVersioning(request);
      case GET_OBJECT_LOCK_CONFIGURATION -> bucketSettings.getLockConfiguration(request);
      case PUT_OBJECT_LOCK_CONFIGURATION -> bucketSettings.putLockConfiguration(request);
      case GET_BUCKET_LIFECYCLE_CONFIGURATION -> bucketSettings.getLifecycle(request);
      case PUT_BUCKET_LIFECYCLE_CONFIGURATION -> bucketSettings.putLifecycle(request);
      case DELETE_BUCKET_LIFECYCLE -> bucketSettings.deleteLifecycle(request);
      case GET_OBJECT_RETENTION -> locks.getRetention(request);
      case PUT_OBJECT_RETENTION -> locks.putRetention(request);
      case GET_OBJECT_LEGAL_HOLD -> locks.getLegalHold(request);
      case PUT_OBJECT_LEGAL_HOLD -> locks.putLegalHold(request);
      case GET_BUCKET_TENANTS -> tenants.getConfiguration(request);
      case PUT_BUCKET_TENANTS -> tenants.putConfiguration(request);
      case PUT_TENANT_QUOTA -> tenants.putQuota(request);
      case DELETE_TENANT_QUOTA -> tenants.deleteQuota(request);
      case GET_TENANT_USAGE -> tenants.getUsage(request);
      case GET_BUCKET_ENCRYPTION -> encryption.getConfiguration(request);
      case PUT_BUCKET_ENCRYPTION -> encryption.putConfiguration(request);
      case DELETE_BUCKET_ENCRYPTION -> encryption.deleteConfiguration(request);
      case GET_BUCKET_NOTIFICATION_CONFIGURATION -> notifications.getConfiguration(request);
      case PUT_BUCKET_NOTIFICATION_CONFIGURATION -> notifications.putConfiguration(request);
      case GET_BUCKET_CORS -> cors.getConfiguration(request);
      case PUT_BUCKET_CORS -> cors.putConfiguration(request);
      case DELETE_BUCKET_CORS -> cors.deleteConfiguration(request);
      case GET_BUCKET_POLICY -> policies.getPolicy(request);
      case PUT_BUCKET_POLICY -> policies.putPolicy(request);
      case DELETE_BUCKET_POLICY -> policies.deletePolicy(request);
      case GET_BUCKET_POLICY_STATUS -> policies.getPolicyStatus(request);
      case GET_PUBLIC_ACCESS_BLOCK -> policies.getPublicAccessBlock(request);
      case PUT_PUBLIC_ACCESS_BLOCK -> policies.putPublicAccessBlock(request);
      case DELETE_PUBLIC_ACCESS_BLOCK -> policies.deletePublicAccessBlock(request);
      case GET_BUCKET_SETTING -> fixedSettings.getSetting(request);
      case GET_OBJECT_ACL -> fixedSettings.getObjectAcl(request);
      case PUT_OBJECT_ACL, PUT_BUCKET_ACL -> fixedSettings.putAcl(request);
      case PREFLIGHT -> cors.respondToPreflight(request);
      case GET_OBJECT,
          HEAD_OBJECT,
          GET_OBJECT_ATTRIBUTES,
          LIST_OBJECTS,
          LIST_OBJECTS_V2,
          LIST_CHANGES,
          PUT_OBJECT,
          DELETE_OBJECT ->
          throw new IllegalArgumentException("operation=" + operation + " has an operation object");
    };
  }

  private static void sendOutcome(Request request, CompletableFuture<S3Response> outcome) {
    outcome.whenComplete((response, failure) -> {
      if (failure == null) {
        request.sendResponse(response);
      } else {
        request.sendError(failure);
      }
    });
  }
}
