# Checking release 0.3.0

Before the release, the reproduction scripts of earlier bugs ran on real processes, a loaded 0.2.0 was upgraded by the manual, and the release was tried as a newcomer would. All of it shared seven cores, so the results are counts and not timings.

## The reproduction scripts

Each of the 88 scripts shows one bug of an earlier release. They are not part of the repository. All ran once on c76d4c5b, four at a time.

| Area | Scripts | Passed in the first run |
|---|--:|--:|
| `access` | 8 | 8 |
| `blobs` | 6 | 4 |
| `clients` | 13 | 13 |
| `guards` | 9 | 8 |
| `history` | 10 | 10 |
| `leads` | 10 | 6 |
| `operations` | 11 | 9 |
| `reads` | 9 | 9 |
| `replication` | 5 | 3 |
| `versions` | 7 | 6 |
| All | 88 | 76 |

None of the other twelve showed lost data or a wrong answer that was not documented:

| Script | Result | Cause | Then |
|---|---|---|---|
| `blobs/1` | A PUT failed before the fault | Probably [KI-160](#a-large-write-after-a-stall). The script does not print the error, but a loop of its PUTs got that one. | A second run passed. |
| `leads/4`, `leads/9`, `operations/1` | The first CreateBucket got 503 | The cluster had needed 73 to 138 s to start. Under a like overload, 5 of 12 clusters did not start within 2 minutes, and 2 of the 7 others failed that call because the metadata group did not respond in time; in one, the nodes reported a loss of 96% of their CPU time. | Second runs passed. |
| `leads/3`, `replication/2` | `key create` printed no key | Not traced: the scripts drop the message. The cores were as overloaded. | Second runs passed. |
| `leads/10` | After two rounds without a loss, `status` gave no row for a node | Not traced. The script takes a `status` without an answer for an empty list. | A second run passed all three rounds. |
| `replication/4` | The node logged no damage, and `status` was healthy | The script cannot tell whether its bad sector was ever read. | A copy that logs each injected error passed: 4 errors and 1 rebuild. |
| `blobs/2` | No orphan round was counted | It counts a log line that no longer exists. | A copy that counts finished rounds by their metric passed, with 500,000 parts. |
| `operations/9` | The copy differs | It runs a recipe that the manual has replaced. | `MigrationIT` runs the present one. |
| `versions/3` | It cannot set up its race | [As on 0.2.0](newer-noncurrent-versions.md). | `LifecycleTest` has the case. |
| `guards/known-K20` | The holder of a Version 2 URL adds an override | A stated [assumption](../docs/guarantees.md#assumptions). | `LegacySignatureTest` has the case. |

The second runs used the same build. They show that these scripts pass, but they do not explain the three failures that were not traced.

### On the final code

The product code of c7cbc002 is final, and equals that of e7149428.

| Scripts | Passed in the first run | The other |
|---|--:|---|
| Abandoned writes, retries, false successes and slow downloads | 8 of 9 | In `clients/4`, a CreateBucket got 503 on overloaded cores. A second run passed. |
| `blobs`, `leads` and `operations`, with the adapted `blobs/2`, and without `blobs/1`, `leads/3` and `operations/9` | 23 of 24 | In `operations/5`, a node that was started just after its kill never created its directory. Its log was lost; it binds its ports before that step. A second run passed. |

`blobs/1`, `leads/3` and the unchanged `replication/4` passed on eb2436a6. The remaining scripts ran only on c76d4c5b.

The first passes of `operations/5` proved less than they said, because its load of 3 s had written nothing before the fault. A copy with a load of 20 s passed, after 681 successful requests.

## False successes, by client

Eight clients sent PUTs directly and through HAProxy, nginx, and Squid with `via off` behind a TCP relay: curl with HTTP/0.9 allowed, LWP with its own and with another agent name, urllib, boto3, Node, the JDK and Chromium.
The gateway was killed 13 times with writes in flight. In ten of those rounds, all clients repeated `If-None-Match: *` on one existing key, so any 2xx is false.

| Build | Requests | False successes |
|---|--:|--:|
| 0.2.0 | 1,248 | 14 |
| eb2436a6 | 7,072 | 0 |
| c7cbc002 | 2,816 | 0 |

Two earlier versions of this test wrote only new keys, and 0.2.0 passed both. Only the rounds on one contended key exposed its probe.
No code of the [probe](write-order.md) remains. The `User-Agent` still decides whether an invocation ID counts as unique, but not what is sent before a commit.

## The upgrade

`upgrade_by_manual.py` took three machines from 0.2.0 to the new archive, under a load without retries. The second machine stopped by SIGKILL.

| New build | Successful requests | Errors before the final kill of all nodes | Keys read back at each step | Violations |
|---|--:|--:|--:|--:|
| c76d4c5b | 8,891 | 5 | 404 | 1 |
| eb2436a6, with a rollback to 0.2.0 and a second upgrade | 19,735 | 12 | 448 | 0 |
| c7cbc002 | 7,879 | 3 | 450 | 0 |

Every key was read before and after `upgrade finalize`, without each storage node in turn, and after that kill. All errors preceded the finalization. They were closed connections when a machine was killed, two each time, and otherwise 503s. The runs did not create the ahead-of-time caches, and used no systemd.

The violation of the first run was the checker's own. With suspended versioning, a second DELETE replaces the `null` delete marker by one with a new date, but left the model equal, so the key counted as unwritten.
The model now counts writes (528d5440), and a model that did not write that change has checked it.

## Trying it

| Step | Result |
|---|---|
| The README on a fresh clone of eb2436a6, with a synchronization of a directory in both directions | Works |
| The main mix from the unpacked archive, after the clone was deleted | No failed request and no violation |
| `Containerfile` at 01562727, with Buildah and a base image of Debian 12 and Temurin 25 | Builds. The default base image and Docker itself were not available. |
| `compose.yaml`, parsed by Compose, each service run from that image in a network namespace of its own | Healthy as user 900, and encrypted objects survive a restart. The port mapping, the restart policy and `depends_on` were not run. |
| `tessera bucket notifications` on a local cluster with TLS | Failed, because the `env` file always said `http`. Fixed in 96247a1e. |

## The format archive

The sample of 0.2.0 had none of the new structures. By a listing of their keys, the new one has rows in each new table of the metadata and of the blob index, except for the deletion backlog. The deletion that one node has missed is only in the logs.
Stored events and deletions expire, so the test must not depend on the archive's age: it accepts a drop report in place of an event, and its change token follows the last deletion. It passed with the clock 40 days ahead.

## A large write after a stall

**Symptom.** A script that sends four PUTs of one key in sequence, through two gateways, got one error before its fault had begun. In a loop on saturated cores, 1 of 268 such PUTs got `503 The write was delayed, and could have undone a later one`.

**Cause.** A body over 32 KiB can wait at its sender while a gateway stalls, so the gateway [subtracts a recent stall](write-order.md#what-the-simulation-found) from its arrival time. It cannot tell whether the request began before the stall ended, because the kernel dates only the last byte. The client's own previous write then seems to have overtaken it.

To confirm that, a gateway was paused for 0.9 s, a key was written through another one, and 100 ms after the pause the same client wrote it through the first.

| Second body | 503 |
|--:|--:|
| 100,000 bytes | 6 of 6 |
| 10,000 bytes | 0 of 6 |

**Decision.** It stays as KI-160. A shorter period after a stall [had undone 5 of 116 writes](write-order.md#measurements), and a lost write is worse than a 503. A fix needs the arrival time of a request's first byte, as from `SO_TIMESTAMPING`. That was not tried.
