# The launcher and node assembly

## Start-up time

**Problem.** `cluster start` should be ready in 10 s, and starts ten JVMs. Rough figures, single runs on a shared machine
at load 20 to 33; CPU is the sum over the nodes until ready.

| Option | 32 cores | 2 contended cores | CPU |
|---|---|---|---|
| default class data sharing | 7.7 s | 32 s | 43 to 55 s |
| a static archive of the 9,900 classes and lambdas that the roles load | 7.5 s | 21 s | 32 to 35 s |

The guess was that class loading dominates. It does not: JIT compilation is more than half of a witness's CPU at start, and
on many cores the time is a chain of waits (launcher and JVM start 4 s, coordinator election and forming 2 s, group
elections 2 s). The archive takes 8 s to dump after every build, needs a class list that goes stale, and is tied to one
JDK build, so it was not adopted. Instead the launcher loads only the named subcommand, overlaps `keytool` with loading
Jackson, and runs coordinators on the serial collector with C1 only. Those changes were not timed separately.
On 2 cores the 10 s are missed.

Sized for 2 cores and 4 GiB, the ten nodes held 3.2 GiB of anonymous memory after 60,000 objects, 15 s of the main mix and a
400 MiB upload and download. No memory limit was enforced in that run.

## Processes

- Nodes run from a copy of the jars. Maven rewrites jars in place, under any JVM that has them open.
- A PID counts only if its command line has a marker derived from the node's directory. That excludes reused PIDs,
  zombies in containers without an init process, and the nodes of a copied directory.
- Ports come from 12000 to 30000. An ephemeral port can be taken by an outgoing connection while its node is down.
  I assumed that the ephemeral range starts at 32,768, and a machine with 16,384 to 32,767 [aborted a chaos run](scaling.md). The launcher now reads
  the range and draws among the other ports. If there are none it warns and goes on, because 1024 to 65535 is a common setting, and refusing to start would be worse than the rare collision.
- Shutdown hands over leadership and halts, without closing RocksDB. Recovery must work after SIGKILL anyway, and closing
  native stores under running threads adds a way to crash.

## Found by following the manual

The deployment page was followed with twelve nodes from the release archive on three loopback addresses, as an
unprivileged user, with internal TLS and HAProxy. systemd was not running, so the unit was only checked with `systemd-analyze verify`.

- **A changed address destroyed replicas.** A storage node that was restarted on its disk with another `advertise` found
  its (ID, address) pair in no group, concluded that it had been removed, and deleted all its metadata replicas. A data
  directory is now bound to its role and address before anything else opens it.
- **A rolling upgrade stopped the old replicas:** see `record-codec.md`.
- **A restarted gateway accepted requests before it could serve them.** It now listens once ready, or after 5 s.
- **`bin/test` skipped the linters** after `bin/tessera` had compiled the same sources without them. A planted unused
  field passed. It now deletes the compiled classes first.

Restarting all four nodes of each machine in turn, under 1,000 requests/s through HAProxy with client retries off, failed
no request; each machine took 10 to 13 s, and the slowest request 1.0 s (load 44). A second run, which also switched
builds, failed none either; at load 99 it took 17 to 24 s a machine and 2.6 s for the slowest request. rclone copied 5,001 small objects and one
of 300 MiB from another cluster in 7.9 s, compared them in 2.9 s, and repeated the sync in 0.4 s.
