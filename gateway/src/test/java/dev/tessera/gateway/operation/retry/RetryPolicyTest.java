package dev.tessera.gateway.operation.retry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.operation.retry.ClientProfile.IdKind;
import dev.tessera.gateway.operation.retry.RetryPolicy.Credentials;
import dev.tessera.gateway.operation.retry.RetryPolicy.Rejection;
import dev.tessera.gateway.operation.retry.RetryPolicy.Step;
import dev.tessera.s3.Operation;
import dev.tessera.s3.S3Error;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each rule must hold for every error. */
class RetryPolicyTest {
  private static final ClientProfile PLAIN = new ClientProfile(IdKind.NONE, "", 0, null);
  private static final ClientProfile FIRST = new ClientProfile(IdKind.RANDOM, "id", 1, "signature");
  private static final ClientProfile RETRY = new ClientProfile(IdKind.RANDOM, "id", 2, "signature");
  private static final ClientProfile UNNUMBERED = new ClientProfile(IdKind.UNIQUE, "id", 0, null);

  @Test
  void fencesTheOtherAttemptsBeforeEachFinalError() {
    for (ClientProfile client : List.of(FIRST, RETRY, UNNUMBERED)) {
      for (S3Error error : S3Error.values()) {
        Step step = selectStep(client, error, Credentials.VALID, true);
        if (error.getStatus() == 500 || error.getStatus() == 503) {
          assertThat(step).as("%s", error).isEqualTo(Step.NONE);
        } else {
          assertThat(step).as("%s", error).isIn(Step.RECORD, Step.RECORD_UNMETERED, Step.WITHHOLD);
        }
      }
    }
  }

  @Test
  void storesNothingWithoutAnIdASignatureOrAConnection() {
    for (S3Error error : S3Error.values()) {
      assertThat(selectStep(PLAIN, error, Credentials.VALID, true)).isEqualTo(Step.NONE);
      for (ClientProfile client : List.of(FIRST, RETRY, UNNUMBERED)) {
        assertThat(selectStep(client, error, Credentials.VALID, false)).isEqualTo(Step.NONE);
        assertThat(selectStep(client, error, Credentials.UNPROVEN, true))
            .isIn(Step.NONE, Step.WITHHOLD);
      }
    }
  }

  @Test
  void chargesEachStepOfACallerWithoutRightsToItsBudget() {
    for (ClientProfile client : List.of(FIRST, RETRY, UNNUMBERED)) {
      assertThat(selectStep(client, S3Error.ACCESS_DENIED, Credentials.VALID, true))
          .isEqualTo(Step.RECORD);
      for (S3Error error : S3Error.values()) {
        assertThat(selectStep(client, error, Credentials.ENDED, true)).isIn(Step.NONE, Step.CHECK);
      }
    }
  }

  private static Step selectStep(
      ClientProfile client, S3Error error, Credentials credentials, boolean isConnected) {
    return RetryPolicy.selectStep(
        client, new Rejection(error, Operation.DELETE_OBJECT, false, credentials, isConnected));
  }
}
