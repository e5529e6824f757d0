package dev.tessera.gateway.admission;

/** What {@link Admission} needs to know of a request to give it a priority. */
public interface Caller {
  /** The user of all requests without a valid signature. */
  int ANONYMOUS_USER = Integer.MIN_VALUE;

  Caller ANONYMOUS =
      new Caller() {
        @Override
        public int hashUser() {
          return ANONYMOUS_USER;
        }

        @Override
        public int hashTarget() {
          return 0;
        }

        @Override
        public int getAttemptNumber() {
          return 0;
        }
      };

  /** Returns a hash of the request's session, or else of its access key. */
  int hashUser();

  /** Returns a hash that is equal for all attempts of the request. */
  int hashTarget();

  /** Returns the number that an SDK has given this attempt, from 1, or else 0. */
  int getAttemptNumber();
}
