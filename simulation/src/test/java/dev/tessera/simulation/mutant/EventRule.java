package dev.tessera.simulation.mutant;

import static dev.tessera.simulation.Invariant.EXACT_EVENTS;
import static dev.tessera.simulation.Invariant.REPORTED_DROPS;
import static dev.tessera.simulation.Scenario.NOTIFICATIONS;
import static dev.tessera.simulation.Scenario.RULE_CHANGES;
import static dev.tessera.simulation.mutant.Patch.replaceValue;
import static dev.tessera.simulation.mutant.Patch.skipStatement;

import java.util.List;

/** The rules of the events' outbox, order and delivery. */
enum EventRule implements Rule {
  EVENT_TRIMMED_AFTER_ACKNOWLEDGEMENT(
      replaceValue(
          "WebhookChannel", "Math.max(getAcknowledgedIndex(), expiredIndex)", "nextReadIndex"),
      replaceValue(
          "WebhookChannel", "Math.min(message.endIndex(), endIndex) - message.startIndex()", "0")),
  EVENT_DROP_REPORTED(replaceValue("Outbox", "droppedCount > 0", "false")),
  EVENT_NUMBER_MOVES(skipStatement("StateTransition", "outbox = outbox.raiseNumber(")),
  EVENT_NUMBER_FOLLOWS_TIME(
      replaceValue("EventChanges", "timeMillis << NUMBER_BITS_PER_MILLI", "0")),
  EVENT_OF_RETRY_OMITTED(skipStatement("BatchTransaction", "repeatsEvent = effect ==")),
  EVENT_OF_OVERWRITTEN_WRITE(skipStatement("BatchTransaction", "events.addOverwrittenWrite(")),
  EVENT_OF_OVERWRITTEN_PUT_IS_FOLLOWED(
      replaceValue("BatchTransaction", "!isPutOfMissingKey", "true")),
  EVENT_OF_OVERWRITTEN_WRITE_HAS_THE_SAME_RULES(
      replaceValue("EventChanges", "laterVersion > rulesVersion", "true")),
  EVENT_PRECEDES_ITS_OVERWRITE(
      replaceValue(
          "EventChanges",
          "SequencerHistory.findNumberBefore(view, initial, laterVersion)",
          "lastNumber"));

  static final Area AREA =
      new Area(
          List.of(values()),
          List.of(
              new Mutant(EVENT_TRIMMED_AFTER_ACKNOWLEDGEMENT, NOTIFICATIONS, EXACT_EVENTS),
              new Mutant(EVENT_DROP_REPORTED, NOTIFICATIONS, REPORTED_DROPS),
              new Mutant(
                  List.of(EVENT_NUMBER_MOVES, EVENT_NUMBER_FOLLOWS_TIME),
                  NOTIFICATIONS,
                  EXACT_EVENTS),
              new Mutant(EVENT_OF_RETRY_OMITTED, NOTIFICATIONS, EXACT_EVENTS),
              new Mutant(EVENT_OF_OVERWRITTEN_WRITE, NOTIFICATIONS, EXACT_EVENTS),
              new Mutant(EVENT_OF_OVERWRITTEN_PUT_IS_FOLLOWED, NOTIFICATIONS, EXACT_EVENTS),
              new Mutant(EVENT_OF_OVERWRITTEN_WRITE_HAS_THE_SAME_RULES, RULE_CHANGES, EXACT_EVENTS),
              new Mutant(EVENT_PRECEDES_ITS_OVERWRITE, NOTIFICATIONS, EXACT_EVENTS)),
          List.of(
              new RedundantRule(
                  EVENT_NUMBER_FOLLOWS_TIME,
                  NOTIFICATIONS,
                  "no bucket is created again, and no history is lost")));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Patch> patches;

  EventRule(Patch... patches) {
    this.patches = List.of(patches);
  }

  @Override
  public List<Patch> getPatches() {
    return patches;
  }
}
