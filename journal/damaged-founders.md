# A damaged `coordinator-founders` file blocked the start

Known from reading the code, beside [the other state files](damaged-state-files.md). `DamagedFoundersTest` reproduced it on the production coordinators.

A wrong checksum was fatal at every start. The list only creates a replica, and tells an empty coordinator that the group exists. A damaged file now gives way to a list that names no node,
which does the second and never the first. Deleting the file instead would let its coordinator agree to found a second group. There is no cost.
