# A range move could fail for as long as SDKs kept writing

**Found by** a model that read the code, after a lead.

**Cause.** A move first scans the rows of 35 minutes of calls. New rows behind that scan were only collected, and beyond a million, or a sixteenth of the heap, the copy failed and started again.

**Fix.** That scan copies them whenever they fill a chunk, as the scan of objects does.

**Test.** `RangeCopyTest`: 20,000 rows waited before, and now under 5,000. It was not run on real processes.

**Later.** A range that got over 2,048 writes during each round of the copy still could not move. Its writes are [now throttled](endless-range-copy.md).
