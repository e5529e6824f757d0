# Where a bucket's policy lives, and what it may say

**Problem.** An album could be shared only by presigned URLs, which a CDN cannot cache across users, and a stolen phone's session could be ended only with all sessions of its access key.
A change must take effect within the 10 s of a [key's revocation](key-revocation.md), and a request must cost no more in a bucket without a policy.

## Storage (reasoned; only the last was built)

| Option | Result |
|---|---|
| In the bucket's settings row, validated at the witness | Exact, but every request gets a second validated read. Unsigned requests for made-up names would reach storage. |
| In the epoch protocol, beside each validation | Exact, and it costs bytes on the busiest path. |
| **A document in the cluster state, like the CORS rules** | The lease on the access keys already covers that whole state. No new message, command or row. |

The call waits until a majority of every group has saved the state, as `tessera key revoke` does, because a gateway without coordinators renews its lease there. Both now use `PropagationWait`.
Unlike a key's revocation, a policy is not enforced while the coordinators wait for a storage quorum. Its call gets 503 then.

## Decisions

- **A policy grants only public reads.** An `Allow` for a named key would be a second source of rights, which `key revoke` would not remove and `key list` would not show.
- **A statement that can never apply is refused,** such as `s3:GetObject` on the bucket's own ARN. An ignored `Deny` looks like protection.
- **A cached bucket may be a deleted one.** Its policy would then authorize a read, which finds the ID closed and continues in the new, private bucket of that name. A public read therefore keeps the ID that allowed it.
- **Unsigned responses default to `max-age=10`.** With the `no-cache` of [presigned URLs](browser-heuristic-caching.md), a CDN would ask for every view. With no header, it would keep a removed photo for hours.
- A write used to repeat its checks only if its access key had changed. It now always repeats them, because the policies of two buckets can change too.
