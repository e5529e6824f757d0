package dev.tessera.gateway.metadata.tenant;

import dev.tessera.gateway.metadata.PrefixWatcher;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.tenant.ChangePosition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of one prefix after a position, and waits for some if there are none. If
 * nothing has changed, that takes one cache entry, which the tenant's marker validates. Confined to
 * an event loop.
 */
public final class ChangeReader implements PrefixWatcher.Listener {
  /** The request that the reader serves. */
  public interface Client {
    /** Starts {@code query}, and passes its result to {@code onResult} unless it fails. */
    void startRead(Query query, Consumer<QueryResult> onResult);

    /** Returns whether the client would rather wait than get an empty page. */
    boolean wantsToWait();

    void onWaitStarted();

    /** Returns whether the reader may continue. If not, the request has been answered. */
    boolean onWaitEnded();

    /** Receives a result of {@link Query.ListChanges}. */
    void onFinished(QueryResult result);
  }

  private final PrefixWatcher watcher;
  private final Client client;
  private Query.ListChanges query;
  private @Nullable Runnable cancelWatch;

  public ChangeReader(PrefixWatcher watcher, Query.ListChanges query, Client client) {
    this.watcher = watcher;
    this.query = query;
    this.client = client;
  }

  public ObjectKey getTenant() {
    return query.tenant();
  }

  public void start() {
    PrefixWatcher.Baseline baseline = watcher.getBaseline(query.tenant());
    client.startRead(
        new Query.GetLastChange(query.tenant()),
        result -> {
          if (!(result instanceof QueryResult.LastChange(ChangePosition last))) {
            client.onFinished(result);
          } else if (last.equals(query.position())) {
            finishOrWait(baseline);
          } else {
            client.startRead(query, page -> handlePage(page, baseline));
          }
        });
  }

  /** Ends the wait now, if one is in progress. */
  public void endWait() {
    if (cancelWatch != null) {
      cancelWatch.run();
      onWatchEnded();
    }
  }

  @Override
  public boolean isEnding() {
    return !client.wantsToWait();
  }

  /** The last read followed the request's arrival, so a wait that times out needs no other. */
  @Override
  public void onWatchEnded() {
    cancelWatch = null;
    if (!client.onWaitEnded()) {
      return;
    }
    if (client.wantsToWait()) {
      start();
    } else {
      finishWithoutChanges();
    }
  }

  private void handlePage(QueryResult result, PrefixWatcher.Baseline baseline) {
    if (result instanceof QueryResult.ChangePage page
        && page.changes().isEmpty()
        && !page.isTruncated()) {
      query =
          new Query.ListChanges(query.tenant(), query.keyPrefix(), page.next(), query.maxEntries());
      finishOrWait(baseline);
    } else {
      client.onFinished(result);
    }
  }

  private void finishOrWait(PrefixWatcher.Baseline baseline) {
    if (client.wantsToWait()) {
      cancelWatch = watcher.startWatch(query.tenant(), baseline, this);
      client.onWaitStarted();
    } else {
      finishWithoutChanges();
    }
  }

  private void finishWithoutChanges() {
    client.onFinished(
        new QueryResult.ChangePage(List.of(), query.position(), /* isTruncated= */ false));
  }
}
