# The record codec

**Problem.** Every message and stored row needs an encoding, and each write is decoded on three replicas. Hand-written
codecs would repeat each record's declaration twice, for more than a hundred records.

**Choice.** `Codec.of` composes method handles from the record's components. The declaration is the only schema, there
is no build step, and the JIT compiler inlines the composed handle without boxing. Protocol Buffers would have added a
second declaration and a mapping to records; it was not measured.

Recursive types are refused, so the declaration bounds the nesting depth. Buffers are read as slices and retained only
after the whole value has decoded, so malformed input cannot leak one.

## A wrong guess: appending a component is compatible

The first format wrote the component count and then all components. A new release could read old records, and an old one
refused longer records. That seemed enough.

The first attempt at a rolling upgrade, between two builds made minutes apart, stopped the older replicas with
`Batch has 4 components, but the input has 5`. One flag had been appended to the Raft entry, and was false.

| Option | Verdict |
|---|---|
| Length-prefix records and skip unknown components | Rejected: a replica that ignores a flag applies the entry differently, and diverges silently. |
| A new RPC method or tag for each change | Works, but nobody remembers it: it was missed within the first hour. |
| Leave trailing default components out | Chosen. An old node reads the record until the component is used, and stops loudly after that. |

The reader now has one path for any count, with a guard for each component, instead of a fast and a reflective path.

Rough figures: one thread on a busy shared machine, an `ObjectRecord` with one blob and one header, a direct buffer,
thread CPU time, three alternating runs.

| | Bytes | Encode, ns | Decode, ns | First derivation of the metadata codecs, ms |
|---|---|---|---|---|
| all components | 87 | 155, 157, 149 | 252, 262, 257 | 394, 333, 271 |
| trailing defaults left out | 84 | 84, 78, 137 | 130, 140, 180 | 619, 573, 590 |

The rewrite also removed a lambda between nested records, so the gain is not that of the omission alone. The cost is a
quarter of a second of CPU at each start. Deriving lazily would move that into the first failover, so it stays eager.

Jazzer ran 3.3 million inputs through the decoder in one minute without a finding.
