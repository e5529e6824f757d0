# Testing that old data stays readable

## Problem
Stored formats are record declarations, so an innocent edit can make existing data unreadable while every test passes. The test
needs data that an earlier build wrote. But Raft configurations and the cluster map contain addresses, and a data directory is
bound to its own.

## Options
- **Archive a local cluster.** It would need its thirty ports of 127.0.0.1 to be free on every machine that runs the test.
- **Rewrite the addresses in the archive.** That needs a tool which understands every format, and tests the tool.
- **Encoded samples of each record.** Quick, but blind to file layout, key encoding and recovery.
- **Chosen: host names.** The nodes advertise `NAME.test`, and `jdk.net.hosts.file` maps those to a random subnet of 127/8 in
  each run. Only a listener on the wildcard address can collide.

## A wrong guess
I expected SIGTERM and a restart to move rows into RocksDB's table files. The first archive had none: a node exits without closing
its stores, and replays its log. A snapshot needed 128 MiB of log or ten minutes, so the interval became the setting
`snapshot-interval`, which also bounds how long deleted rows stay on disk. The coordinators' state is still only in their logs.
The archive has about 300 KB.
