package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.protocol.tenant.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Records each tenant's state in the reference model after every batch, and checks that a read
 * returns one that is not older than those that clients already know.
 */
final class TenantChecker implements SimulatedGroup.Observer {
  static final long QUOTA_BYTES = 7;
  static final TenantSettings SETTINGS =
      new TenantSettings(1, new Quota(QUOTA_BYTES), TenantSettings.MAX_RETENTION_SECONDS);
  static final List<ObjectKey> TENANTS =
      Stream.of("a/", "b/").map(name -> ObjectKey.of(KeySpace.PERMANENT_BUCKET_ID, name)).toList();

  /** {@code etags} has the current objects. */
  record State(Usage usage, NavigableMap<ObjectKey, String> etags) {}

  /** One tenant's states, in commit order. */
  static final class History {
    private final List<State> states =
        new ArrayList<>(List.of(new State(Usage.NONE, new TreeMap<>())));

    /** The latest state that a response has shown or implied. */
    int knownIndex;

    int purgeCount;
    boolean isCounted;
  }

  /** Whether a batch has had settings with versioning. */
  boolean mayHaveVersions;

  private final Simulator simulator;
  private final ReferenceModel model;
  private final Map<ObjectKey, History> histories = new TreeMap<>();

  TenantChecker(Simulator simulator, ReferenceModel model) {
    this.simulator = simulator;
    this.model = model;
    TENANTS.forEach(tenant -> histories.put(tenant, new History()));
  }

  /** Returns whether the model's tenant of {@code key} has no room for another byte. */
  static boolean isFull(ReferenceModel model, ObjectKey key) {
    ObjectKey tenant = SETTINGS.findTenant(key);
    return tenant != null && readState(model, tenant).usage.getTotalBytes() >= QUOTA_BYTES;
  }

  History getHistory(ObjectKey tenant) {
    return histories.get(tenant);
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    if (!(command instanceof GroupCommand.Batch batch && result.accepted())) {
      return;
    }
    histories.forEach(this::recordState);
    for (WriteRequest request : batch.requests()) {
      for (Mutation mutation : request.mutations()) {
        if (mutation instanceof Mutation.PurgeTenant) {
          histories.get(mutation.key()).purgeCount++;
        }
        mayHaveVersions |=
            mutation instanceof Mutation.ChangeSettings change
                && change.settings().versioning() != BucketSettings.Versioning.NEVER_ENABLED;
        simulator.countPathIf(mutation instanceof Mutation.CountTenant, RarePath.TENANT_COUNTED);
      }
    }
  }

  /** Follows the acknowledgement of {@code put}. Only the state in which it applied is known. */
  void recordAcknowledgement(Mutation.PutObject put) {
    History history = histories.get(SETTINGS.findTenant(put.key()));
    String etag = put.object().summary().etag();
    for (int index = history.knownIndex; index < history.states.size(); index++) {
      if (etag.equals(history.states.get(index).etags.get(put.key()))) {
        history.knownIndex = index;
        return;
      }
    }
  }

  /** Checks that a state from {@code minIndex} {@code matches} what a read has returned. */
  void checkRead(
      ObjectKey tenant,
      int minIndex,
      Predicate<State> matches,
      Invariant invariant,
      Object result) {
    History history = histories.get(tenant);
    history.isCounted = true;
    for (int index = minIndex; index < history.states.size(); index++) {
      if (matches.test(history.states.get(index))) {
        history.knownIndex = Math.max(history.knownIndex, index);
        return;
      }
    }
    simulator.reportViolation(
        invariant,
        "tenant=%s returned %s, expected one of %s"
            .formatted(tenant, result, history.states.subList(minIndex, history.states.size())));
  }

  /**
   * A refusal is right if the bytes exceed the quota even after they replace the current object.
   */
  static boolean justifiesRefusal(
      State state, ObjectKey key, long byteCount, boolean mayHaveVersions) {
    long replacedBytes = state.etags.containsKey(key) && !mayHaveVersions ? 1 : 0;
    return state.usage.getTotalBytes() + byteCount - replacedBytes > QUOTA_BYTES;
  }

  private void recordState(ObjectKey tenant, History history) {
    State previous = history.states.getLast();
    State state = readState(model, tenant);
    if (history.isCounted
        && state.usage.getTotalBytes() > Math.max(QUOTA_BYTES, previous.usage.getTotalBytes())) {
      simulator.reportViolation(
          Invariant.TENANT_QUOTA, "tenant=" + tenant + " has grown to " + state.usage);
    }
    if (!state.equals(previous)) {
      history.states.add(state);
    }
  }

  /** Every simulated object and part has one byte. */
  private static State readState(ReferenceModel model, ObjectKey tenant) {
    KeyRange range = KeyRange.ofPrefix(tenant);
    NavigableMap<ObjectKey, String> etags = new TreeMap<>();
    long versionCount = 0;
    for (ObjectKey key : KeySpace.KEYS.stream().filter(range::contains).toList()) {
      versionCount +=
          model.getVersions(key).stream().filter(version -> version.object() != null).count();
      if (model.getObject(key) != null) {
        etags.put(key, model.getObject(key).summary().etag());
      }
    }
    long partCount =
        model.getUploads().stream()
            .filter(upload -> range.contains(upload.key()))
            .mapToLong(upload -> upload.parts().size())
            .sum();
    return new State(
        new Usage(etags.size(), etags.size(), versionCount - etags.size(), partCount), etags);
  }
}
