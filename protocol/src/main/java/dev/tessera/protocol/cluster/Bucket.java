package dev.tessera.protocol.cluster;

import dev.tessera.protocol.object.Attribute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket in the coordinator's registry.
 *
 * @param id positive, random, below {@link Long#MAX_VALUE} and never reused
 * @param deletionAttempt the number of the latest attempt to delete the bucket, or 0
 * @param deleting whether that attempt is undecided
 * @param configuration documents such as the CORS rules, by sub-resource name
 * @param deletionDeadlineMillis the time on the coordinators' clock after which the undecided
 *     attempt can only be aborted
 * @param lockPending whether the bucket was created with object lock, which its groups may not have
 *     stored yet; needs wire version 3
 */
public record Bucket(
    String name,
    long id,
    long createdMillis,
    int deletionAttempt,
    boolean deleting,
    List<Attribute> configuration,
    long deletionDeadlineMillis,
    boolean lockPending) {
  public Bucket(
      String name,
      long id,
      long createdMillis,
      int deletionAttempt,
      boolean deleting,
      List<Attribute> configuration,
      long deletionDeadlineMillis) {
    this(
        name,
        id,
        createdMillis,
        deletionAttempt,
        deleting,
        configuration,
        deletionDeadlineMillis,
        false);
  }

  /** Returns the configuration document with that name, or null. */
  public @Nullable String findDocument(String documentName) {
    for (int index = 0; index < configuration.size(); index++) {
      if (configuration.get(index).name().equals(documentName)) {
        return configuration.get(index).value();
      }
    }
    return null;
  }

  public Bucket withLockPending(boolean isPending) {
    return new Bucket(
        name,
        id,
        createdMillis,
        deletionAttempt,
        deleting,
        configuration,
        deletionDeadlineMillis,
        isPending);
  }

  public Bucket withConfiguration(List<Attribute> documents) {
    return new Bucket(
        name,
        id,
        createdMillis,
        deletionAttempt,
        deleting,
        documents,
        deletionDeadlineMillis,
        lockPending);
  }

  public Bucket withDeletion(int attempt, boolean isUndecided, long deletionDeadlineMillis) {
    return new Bucket(
        name,
        id,
        createdMillis,
        attempt,
        isUndecided,
        configuration,
        deletionDeadlineMillis,
        lockPending);
  }
}
