# A disk that another program filled ended its storage node

**Found by** a model that tested the core, on dfb80b8e. f76dcc0 has it too.

**Symptom.** With no free byte, the next deletion of a blob ended the node with status 70. No data was lost, but the manual says that the node continues once there is room.

**Cause.** Every update of the blob index appends to RocksDB's log, and any error of the index ended the process.

**Fix.** The update waits, as on a hung disk, until RocksDB has found room and replaced its log. Lookups of indexed blobs continue. A sync waits too, because it would fail on the old log.
Failing the update instead would have needed a new recovery step in each of its callers.

**Test.** `FullIndexTest` links RocksDB's next logs to `/dev/full`, and fails without the wait. On real processes with one or three full disks, no node exits, and reads succeed once there is room.

**Cost.** None while there is space. A node that is stopped while its disk is full can exit with 70, as can one whose sync starts in the instant in which the first write fails.
