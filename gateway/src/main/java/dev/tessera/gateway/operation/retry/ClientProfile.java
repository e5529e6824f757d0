package dev.tessera.gateway.operation.retry;

import dev.tessera.rpc.WireVersions;
import dev.tessera.s3.RequestHeaders;
import dev.tessera.s3.SdkHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What the headers of a request say about its SDK call.
 *
 * @param invocationId empty for {@link IdKind#NONE}
 * @param attemptNumber from 1, or 0 if the client sends none
 * @param signature the {@code Authorization} header of a numbered attempt, or null. Browsers,
 *     libcurl and proxies send an attempt again with the same one if its connection fails.
 */
public record ClientProfile(
    IdKind idKind, String invocationId, int attemptNumber, @Nullable String signature) {
  /** From this wire version, a group applies the rules of {@link IdKind#UNVERIFIED}. */
  public static final int UNVERIFIED_IDS_VERSION = WireVersions.VERSION_4;

  private static final ClientProfile WITHOUT_ID = new ClientProfile(IdKind.NONE, "", 0, null);

  private static final int UUID_LENGTH = 36;
  private static final int MD5_LENGTH = 32;

  /** How far an invocation ID tells one call from another. */
  public enum IdKind {
    /** There is no ID, so a retry equals a new call. */
    NONE,
    /** The ID may be constant, and no attempt number comes with it. */
    UNNUMBERED,
    /** Several calls may have the ID, as in forked processes of the SDK for C++. */
    REUSED,
    /** Each call has its own ID, and numbers its attempts. */
    RANDOM,
    /**
     * Each call has its own ID, but does not count its attempts. The AWS CRT repeats {@code
     * attempt=1}, and the legacy retry mode of the SDK for Ruby sends no number.
     */
    UNIQUE,
    /**
     * The ID looks random, but its client is unknown, or is the SDK for Rust, whose generator a
     * fork copies. Any equal request may be a retry or a new call.
     */
    UNVERIFIED
  }

  /** {@code allowsUnverifiedIds} is whether the cluster has {@link #UNVERIFIED_IDS_VERSION}. */
  public static ClientProfile parse(RequestHeaders headers, boolean allowsUnverifiedIds) {
    String id = SdkHeaders.findInvocationId(headers);
    if (id == null) {
      return WITHOUT_ID;
    }
    int attemptNumber = SdkHeaders.parseAttemptNumber(headers);
    String userAgent = headers.get(HttpHeaderNames.USER_AGENT, "");
    IdKind kind = selectKind(id, attemptNumber, userAgent);
    boolean isTrusted = kind == IdKind.RANDOM || kind == IdKind.UNIQUE;
    return new ClientProfile(
        isTrusted && allowsUnverifiedIds && !drawsEachId(userAgent) ? IdKind.UNVERIFIED : kind,
        id,
        attemptNumber,
        attemptNumber > 0 ? headers.get(HttpHeaderNames.AUTHORIZATION) : null);
  }

  public boolean hasId() {
    return idKind != IdKind.NONE;
  }

  public boolean isNumberedRetry() {
    return attemptNumber > 1;
  }

  /** Returns whether a group takes every equal request with this ID for the same call. */
  public boolean ignoresAttemptNumbers() {
    return idKind == IdKind.UNIQUE || idKind == IdKind.UNVERIFIED;
  }

  /** Returns whether a request that equals a retry may also belong to a new call. */
  public boolean mayReuseId() {
    return idKind == IdKind.REUSED || idKind == IdKind.UNVERIFIED;
  }

  /** Returns whether a check of the call's row can tell an earlier attempt from another call. */
  public boolean canIdentifyRetries() {
    return hasId() && idKind != IdKind.UNNUMBERED;
  }

  /** Returns whether another request may equal this attempt, and be recognized as such. */
  public boolean mayBeRepeated() {
    return ignoresAttemptNumbers() || signature != null;
  }

  /** Returns whether another attempt of the call may have applied, or may still arrive. */
  public boolean mayHaveOtherAttempts() {
    return isNumberedRetry() || mayBeRepeated();
  }

  private static IdKind selectKind(String id, int attemptNumber, String userAgent) {
    // The SDK for PHP hashes its host name, the time in microseconds and a random number.
    boolean looksRandom =
        (isLowerCaseUuid(id) || (isLowerCaseMd5(id) && userAgent.contains("aws-sdk-php")))
            && !userAgent.contains("aws-sdk-cpp");
    if (looksRandom
        && (userAgent.contains("CRTS3NativeClient")
            || (attemptNumber == 0 && userAgent.contains("aws-sdk-")))) {
      return IdKind.UNIQUE;
    } else if (attemptNumber == 0) {
      return IdKind.UNNUMBERED;
    }
    return looksRandom ? IdKind.RANDOM : IdKind.REUSED;
  }

  /** Returns whether the agent is an AWS SDK or a browser whose processes share no IDs. */
  private static boolean drawsEachId(String userAgent) {
    return userAgent.contains("aws-sdk-")
        ? !userAgent.contains("aws-sdk-rust")
        : userAgent.contains("Boto3")
            || userAgent.contains("otocore")
            || userAgent.contains("aws-cli/")
            || userAgent.startsWith("Mozilla/");
  }

  private static boolean isLowerCaseUuid(String id) {
    if (id.length() != UUID_LENGTH) {
      return false;
    }
    for (int index = 0; index < UUID_LENGTH; index++) {
      boolean isDash = index == 8 || index == 13 || index == 18 || index == 23;
      if (isDash ? id.charAt(index) != '-' : !isLowerCaseHexDigit(id.charAt(index))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isLowerCaseMd5(String id) {
    return id.length() == MD5_LENGTH && id.chars().allMatch(ClientProfile::isLowerCaseHexDigit);
  }

  private static boolean isLowerCaseHexDigit(int character) {
    return HexFormat.isHexDigit(character) && (character < 'A' || character > 'F');
  }
}
