# Rotating the cluster's key

**Problem.** A node trusted exactly one key, so a rotation stopped every node. That took 67 s.

| Option | Result |
|---|---|
| A certificate authority with a certificate for each node | Not built. It adds issuance, and its own key would still need overlapping trust. Loopback connections have no TLS. |
| Two keys in the file, with a rolling restart for each of the three steps | Not built. It costs three [rolling restarts](restarts.md). |
| Two keys in the file, which nodes reload | Chosen. |
| Also reconnect, or authenticate open connections again, after the last step | [Built later](connections-after-rotation.md), before the last step. |

Open connections would hide a node that missed a step until it reconnects. So `credentials rotate` first asks every node for its fingerprints.
The certificates' serial numbers tell which step is next, so the file is the only state. A file of 4826e5d has serial number 1, and rotated correctly after the upgrade.

`HandshakeTest` checks every pair of steps, with and without TLS. The runs under load were on loopback without TLS; [restarts](restarts.md) has their figures.
