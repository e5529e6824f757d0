package dev.tessera.gateway.admission;

/** What {@link Admission} needs to know of a request to give it a priority. */
public interface Caller {
  /** The user of all requests without a valid signature. */
  int ANONYMOUS_USER = Integer.MIN_VALUE;

  /** Returns a hash of the request's session or access key, or else {@link #ANONYMOUS_USER}. */
  int hashUser();

  /** Returns a hash that is equal for all attempts of the request. */
  int hashTarget();

  /** Returns the number that an SDK has given this attempt, from 1, or else 0. */
  int getAttemptNumber();
}
