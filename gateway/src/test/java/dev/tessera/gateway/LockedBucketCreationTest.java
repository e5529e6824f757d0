package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;

/** A bucket that is created with object lock has it from its first request, or does not exist. */
class LockedBucketCreationTest extends GatewayFixture {
  private static final String LOCKED = "locked";

  @Test
  void enforcesTheLockIfTheGroupsFailAfterTheRegistration() {
    metadata.shedAfterWrites(3); // The checks of its order and of its SDK call.
    createLockedBucket(LOCKED);
    assertThat(registry.current.get(LOCKED).lockPending()).isTrue();
    metadata.failure = null;

    assertVersionedAndLocked();
    assertThat(registry.current.get(LOCKED).lockPending()).isFalse();
  }

  @Test
  void enforcesTheLockOfABucketWhoseGatewayDiedAfterTheRegistration() {
    registry.createBucket(LOCKED, true, Long.MAX_VALUE);

    assertVersionedAndLocked();
  }

  @Test
  void acceptsARepeatedCreation() {
    registry.createBucket(LOCKED, true, Long.MAX_VALUE);
    createLockedBucket(LOCKED);

    assertVersionedAndLocked();
  }

  @Test
  void neverLocksAnExistingEmptyBucket() {
    assertError(409, "BucketAlreadyOwnedByYou", () -> createLockedBucket(BUCKET));
    assertThat(s3.getBucketVersioning(request -> request.bucket(BUCKET)).status()).isNull();
  }

  private void createLockedBucket(String name) {
    s3.createBucket(request -> request.bucket(name).objectLockEnabledForBucket(true));
  }

  private void assertVersionedAndLocked() {
    for (String content : new String[] {"first", "second"}) {
      s3.putObject(request -> request.bucket(LOCKED).key("key"), RequestBody.fromString(content));
    }
    assertThat(s3.listObjectVersions(request -> request.bucket(LOCKED)).versions()).hasSize(2);
    assertThat(
            s3.getObjectLockConfiguration(request -> request.bucket(LOCKED))
                .objectLockConfiguration()
                .objectLockEnabledAsString())
        .isEqualTo("Enabled");
  }
}
