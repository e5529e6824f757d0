# Open connections survived a rotation of the cluster key

## Symptom
A model that tested the operator's tools saw a status page keep working after its key had been removed.

## Cause
Only the handshake checked the key.

## Fix
A process records the keys that each handshake used: its own, that of the peer's proof, and that of the peer's TLS certificate. The certificate counts
because its holder can relay the proof of another key. When the file loses one of them, the connection closes, on a client as on a server.

That alone would reset every connection at once. So before its third step, `credentials rotate` has each node replace its outgoing connections of the old key,
32 every 200 ms, and waits until none is left. A successor takes new calls once the server has answered its ping. It sends them once a ping on the old connection has
returned, which keeps Raft's appends in order. The old connection closes after its last call. Incoming connections never delay the step, so a holder of the old key cannot.

Administrative commands now reload their file too, so a status page survives the rotation.

| Option | Result |
|---|---|
| Authenticate again on the open connection | Not built: whoever terminates TLS with the old key could relay that too. |
| Replace connections when a node loads the second step | Not built: a server that is still at the first step proves the old key again. |
| Switch as soon as the successor's handshake completes | Failed in a test: the client can accept a server that then rejects it. |

## Test
`TransportTest.stopsServingAPeerWhoseKeyWasRemoved`, `KeyRotationTest`, and `RollingChangeIT`, in which no node still has an outgoing connection of the removed key.
On ten processes without TLS, a status page with a copy of the old file still got both gateways' figures before the fix, and none after it. Seven rotations at 1,000 to 1,500 requests/s
without retries failed no request.

## Cost
The third step takes longer, delays each connection's calls by one round trip, and is refused while a node runs an older release. It was not measured on a large cluster.
A node that loads another cluster's file now loses its connections at once. The new method `replaceConnections` changes no record.
