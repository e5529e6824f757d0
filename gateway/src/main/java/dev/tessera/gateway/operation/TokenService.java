package dev.tessera.gateway.operation;

import static dev.tessera.gateway.session.Session.MAX_DURATION_SECONDS;
import static dev.tessera.gateway.session.Session.SESSION_NAME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessera.gateway.operation.request.Authenticator;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.gateway.session.Session;
import dev.tessera.gateway.session.SessionTokens;
import dev.tessera.s3.Decimals;
import dev.tessera.s3.QueryParameter;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.server.S3Response;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.buffer.ByteBufUtil;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The {@code AssumeRole} call of Amazon's Security Token Service. There are no roles. */
record TokenService(Authenticator authenticator, SessionTokens tokens) {
  private static final String NAMESPACE = "https://sts.amazonaws.com/doc/2011-06-15/";
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final long MIN_DURATION_SECONDS = 900;
  private static final String DEFAULT_DURATION_SECONDS = "3600";
  private static final Set<String> PARAMETERS =
      Set.of("Action", "Version", "RoleArn", "RoleSessionName", "DurationSeconds", "Policy");

  /** The signature covers the body's digest without declaring it, so the body is read first. */
  CompletableFuture<S3Response> assumeRole(Request request) {
    return request
        .exchange
        .getBody()
        .read(MAX_BODY_BYTES + 1)
        .thenCompose(buffer -> {
          byte[] body = ByteBufUtil.getBytes(buffer);
          buffer.release();
          if (body.length > MAX_BODY_BYTES) {
            throw createInvalid("The body has at most " + MAX_BODY_BYTES + " bytes.");
          }
          return authenticator
              .authenticateStsRequest(request, body)
              .thenApply(_ -> issueCredentials(request, parseParameters(body)));
        })
        .exceptionally(failure -> createErrorResponse(failure, request.exchange.getRequestId()));
  }

  private static Map<String, String> parseParameters(byte[] body) {
    Map<String, String> parameters = new HashMap<>();
    for (QueryParameter parameter : QueryParameter.parseAll(new String(body, ISO_8859_1))) {
      if (parameters.put(parameter.name(), parameter.value()) != null) {
        throw createInvalid("parameter=" + parameter.name() + " is repeated.");
      }
    }
    if (!"AssumeRole".equals(parameters.get("Action"))) {
      throw S3Error.INVALID_ACTION.withMessage("The only supported Action is AssumeRole.");
    }
    for (String name : parameters.keySet()) {
      if (!PARAMETERS.contains(name)) {
        throw createInvalid("parameter=" + name + " is not supported.");
      }
    }
    return parameters;
  }

  private static Session createSession(Map<String, String> parameters) {
    // MinIO's clients send no name.
    String name = parameters.getOrDefault("RoleSessionName", "unnamed");
    if (!SESSION_NAME.matcher(name).matches()) {
      throw createInvalid("RoleSessionName must match " + SESSION_NAME + ".");
    }
    long durationSeconds =
        Decimals.parse(parameters.getOrDefault("DurationSeconds", DEFAULT_DURATION_SECONDS));
    if (durationSeconds < MIN_DURATION_SECONDS || durationSeconds > MAX_DURATION_SECONDS) {
      throw createInvalid(
          "DurationSeconds must be from %d to %d."
              .formatted(MIN_DURATION_SECONDS, MAX_DURATION_SECONDS));
    }
    String policy = parameters.get("Policy");
    return new Session(
        name,
        System.currentTimeMillis() / 1000 + durationSeconds,
        policy == null ? SessionPolicy.UNRESTRICTED : SessionPolicy.parse(policy));
  }

  private S3Response issueCredentials(Request request, Map<String, String> parameters) {
    if (request.session != null) {
      throw S3Error.ACCESS_DENIED.withMessage("Temporary credentials cannot call AssumeRole.");
    }
    Session session = createSession(parameters);
    String keyId = request.getAccessKey().id();
    SessionTokens.Credentials credentials =
        tokens.issueCredentials(request.getAccessKey(), session);
    return S3Response.ofXml(
            XmlWriter.createInNamespace("AssumeRoleResponse", NAMESPACE)
                .openElement("AssumeRoleResult")
                .openElement("Credentials")
                .writeElement("AccessKeyId", credentials.accessKeyId())
                .writeElement("SecretAccessKey", credentials.secret())
                .writeElement("SessionToken", credentials.token())
                .writeTimestamp("Expiration", session.expirationSeconds() * 1000)
                .closeElement("Credentials")
                .openElement("AssumedRoleUser")
                .writeElement("AssumedRoleId", keyId + ":" + session.name())
                .writeElement(
                    "Arn", "arn:aws:sts::000000000000:assumed-role/" + keyId + "/" + session.name())
                .closeElement("AssumedRoleUser")
                .closeElement("AssumeRoleResult")
                .openElement("ResponseMetadata")
                .writeElement("RequestId", request.exchange.getRequestId())
                .closeElement("ResponseMetadata"))
        .setHeader("cache-control", "no-store");
  }

  private static S3Response createErrorResponse(Throwable failure, String requestId) {
    S3Exception exception = Failures.toS3Exception(failure, requestId);
    int status = exception.getError().getStatus();
    return new S3Response(status)
        .setXml(
            XmlWriter.createInNamespace("ErrorResponse", NAMESPACE)
                .openElement("Error")
                .writeElement("Type", status < 500 ? "Sender" : "Receiver")
                .writeElement("Code", exception.getError().getCode())
                .writeElement("Message", S3Response.replaceControlCharacters(exception.getDetail()))
                .closeElement("Error")
                .writeElement("RequestId", requestId));
  }

  private static S3Exception createInvalid(String message) {
    return S3Error.VALIDATION_ERROR.withMessage(message);
  }
}
