# A disk counted as verified before all its groups were open

Found by a model that read the verification of disks. A unit test reproduced it; it was not shown on real processes.

**Symptom.** Between the opening of two groups, the voters of the first sufficed for a complete verification. The node could then advance its generation, and delete `accept-disk`.
A new generation makes the nodes in contact [last contacts](unobserved-old-disk.md), which would vouch for an old disk in all groups at the next start.

**Cause.** `DiskVerification.isComplete` checked only the voters that it knew so far.

**Fix.** It also requires that each group on disk has been opened. Until then only the minor generation advances.

**Test.** `DiskVerificationTest`. There is no cost.
