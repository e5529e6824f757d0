# Returning the space of Raft logs

**Problem.** After every object was deleted, 160 to 210 MiB of logs stayed. A snapshot, due after 128 MiB or 10 minutes, drops only
the log below the *previous* one. The log also kept its last 16 MiB segment and at least one spare for recycling. So the space came back
after 20 to 30 minutes at best, and never entirely.

**Options.** A shorter snapshot interval would cost a flush on every busy replica, and send a rebooted follower a whole snapshot. A
limit relative to the store's size reacts late, because deleted rows count until a flush and a compaction. Chosen: a replica whose log grows by less
than 256 KiB in 30 s is idle. It takes a snapshot in each such period: three after any load, and more while its log files exceed 4 MiB. The
first flushes the deletions, and the next ones drop the log and the replaced tables. An idle truncation keeps no spare and
starts a new file. A leader does none of this while a voter is down or behind, and no replica does it on a full disk, where the spares let
deletions commit.

**Result** (one run; all 12 replicas of a local cluster; 120,000 inline objects of 900 bytes, written and deleted):

| | Start | After the deletion | +20 s | +60 s | +80 s |
|---|--:|--:|--:|--:|--:|
| Raft directories, MiB | 14 | 768 | 545 | 55 | 18 |

**Cost.** The first segments after an idle period are extended with zeros again instead of being recycled. Not measured.
