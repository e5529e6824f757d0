# Abandoned writes that undo later ones

**Problem.** A client with a 1 s timeout gave up on a PUT while the leader was paused for 3 s, retried elsewhere, and deleted the object. The first attempt then committed:
the object came back in 169 of 512 sequences. Deadlines only bound that window, at 5 s, and the manual asked for client timeouts of 30 s.

The rule to enforce needs no clock: a write may not apply after a write of its key that *began* when its own client had disconnected. The gateway can prove that a client was still connected after some
version had committed, by reading the version first and the socket's state second. Any write that begins after the disconnect gets a higher version. What was open is who compares, and what happens on a hot key.

| Option | Result |
|---|---|
| Stop resending after a disconnect | Necessary, but the first copy still waits in the paused leader's socket. |
| The state machine compares, with a version in each row and a tombstone for each DELETE | Not built. It changes the stored format, and tombstones need expiry and must move with ranges. |
| **The leader compares, in a table that lives for one epoch** | Chosen. A batch commits only in its own epoch and in order, so the leader's table is complete for that epoch. A stamp of an earlier epoch is simply stale, which covers failovers and range moves. Nothing is stored but the decision, in the log entry. |
| Skip the comparison for prompt writes, so that a hot key makes progress | Not built. A request can wait 490 ms in a socket buffer, be stamped, and be overtaken within the next 20 ms. The window is small, but the rule would again depend on timing. |
| Acknowledge a rejected write as overwritten at once (Thomas's write rule) | Not built. It is wrong if the overtaking write had a condition, and a versioned bucket must keep both. |
| Compare with the version at which the other write *committed* | One writer per round trip succeeds on a hot key. |
| **Compare with the version at which the other write *first arrived*** | Chosen. All writes that one batch has rejected pass together. A distant gateway can still lose every round, so the oldest rejected write reserves the key. The reservation's timeout affects only liveness. |

The price is one more commit for a write whose key was written in the few milliseconds since its stamp, or within the last 250 ms if the gateway is idle, and for the writes in flight during an epoch change.

**Seeing the disconnect.** Netty reports a request's bytes before the FIN behind them, and a paused loop has polled neither. `getsockopt(TCP_INFO)` gives the kernel's state whatever is unread, also under TLS, for one system call per write.

**Hidden disconnects.** HAProxy does not pass on a client's close unless `abortonclose` is set, and a frozen virtual machine receives no FIN. SDKs label the attempts of a call, so a group can recognize a late one.
Storing every call's result would add a row to every write. Only a *retry* can have an earlier attempt, so only retries are stored, in the existing request history under the numbers of their earlier attempts. The hash covers the content, so a client that
reuses an ID for other data loses nothing. A retried conditional PUT whose first attempt committed still gets 412, as at Amazon.

We had hoped to delete the deadlines and the [closing of connections after a gap](clock-gaps.md). They stay: they are the only bound for a client with no invocation ID whose disconnect is hidden.

**Timestamps.** A gateway with a slow clock made `LastModified` go backward. Taking the maximum with the previous object fixes that, but leaves equal timestamps, which sync tools skip too, and does nothing after a DELETE. So the gateway also lets the storage nodes' clocks outvote its own.

**Checks.** In the simulation, 30% of the writers disconnect within 20 or 500 ms. Without the comparison, without the epoch rule, or without the connection check, it reports `ABANDONED_WRITE_ORDER`.
