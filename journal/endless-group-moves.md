# Metadata replicas moved off and onto a nearly full node without end

## Symptom
A model that tested f3ca06df left one of four machines 3 MiB above its reserve. It counted 22 placement changes in 45 s of load.

## Cause
Replicas leave a full node, which frees their logs. The balancer compared the free space only with the size of the rows, and moved them back.

## Fix
A balancing move also needs room for two logs of 256 MiB, or a quarter of a small node's capacity. Repairs and drains need no more room than before.

## Test
`FullGroupHostTest.movesNoGroupBackToANodeWithoutRoomForItsLog`.

## Cost
A nearly full node keeps fewer groups than its share. The logs of more than two groups can still fill a node that had just this room.
