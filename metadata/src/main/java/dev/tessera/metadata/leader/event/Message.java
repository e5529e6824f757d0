package dev.tessera.metadata.leader.event;

import dev.tessera.metadata.state.event.EventRows;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.protocol.notification.EventMessage;
import java.util.ArrayList;
import java.util.List;

/** The events of one request, from {@code startIndex} to before {@code endIndex} of a backlog. */
record Message(long startIndex, long endIndex, EventMessage content) {
  /** Keeps a request with the largest batch size and the longest keys under 1 MB. */
  private static final int MAX_NAME_BYTES = 48 << 10;

  /** Divides {@code page} into messages of at most {@code batchSize} events. */
  static List<Message> splitPage(EventRows.Page page, int batchSize) {
    List<Message> messages = new ArrayList<>();
    List<EventBatch> batches = new ArrayList<>();
    long startIndex = page.startIndex();
    long endIndex = startIndex;
    int nameBytes = 0;
    for (EventBatch batch : page.batches()) {
      int first = 0;
      for (int index = 0; index < batch.events().size(); index++) {
        endIndex++;
        nameBytes += batch.events().get(index).name().length + batch.ruleId().length();
        if (endIndex - startIndex == batchSize || nameBytes >= MAX_NAME_BYTES) {
          batches.add(batch.sliceEvents(first, index + 1));
          messages.add(new Message(startIndex, endIndex, new EventMessage(batches, null)));
          batches = new ArrayList<>();
          first = index + 1;
          startIndex = endIndex;
          nameBytes = 0;
        }
      }
      if (first < batch.events().size()) {
        batches.add(batch.sliceEvents(first, batch.events().size()));
      }
    }
    if (!batches.isEmpty()) {
      messages.add(new Message(startIndex, endIndex, new EventMessage(batches, null)));
    }
    return messages;
  }

  /** {@code index} is above {@link #startIndex}, and below {@link #endIndex}. */
  Message removeEventsBefore(long index) {
    List<EventBatch> batches = new ArrayList<>();
    long removedCount = index - startIndex;
    for (EventBatch batch : content.batches()) {
      int size = batch.events().size();
      if (removedCount < size) {
        batches.add(batch.sliceEvents((int) Math.max(0, removedCount), size));
      }
      removedCount -= size;
    }
    return new Message(index, endIndex, new EventMessage(batches, null));
  }

  long countEvents() {
    return endIndex - startIndex;
  }

  long getFirstMillis() {
    return content.batches().getFirst().timeMillis();
  }
}
