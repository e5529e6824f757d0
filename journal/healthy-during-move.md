# Healthy with two copies, during a move

Found by a model that tested the operator's tools.

## How it showed

A node missed 300 writes, and returned while its volumes were moving to its replacement. `status` exited with 0 at once, although 28 objects were on only two nodes.

## Cause

For a moving volume, `status` checked only that all members were live. It assumed that the three old replicas were complete, which is false for one that has missed writes or was emptied.

## Fix

Three members must report that they have merged the indexes of all others under the current membership. The old replicas do that soon after a move begins, and the volume takes no writes until it ends.
A report of the previous membership counts only while no member has reported the new one. A volume without blobs needs no such reports. Placement decisions are unchanged.

Two other kinds of evidence were rejected without being built. Equal `liveBytes` also describes a replica that has missed overwrites. "Synced before the move" is also what a paused node believes.

## Tests

`VolumeViewTest`. The case that showed the bug now exits with 0 only once every object has three copies.

## Cost

A fault-free move can count as degraded until the old replicas have compared their indexes. While a fourth node joined, with `repair-rate` at 1 MiB/s, that held for 2 of 131 samples in about 70 s of moves (one run).
