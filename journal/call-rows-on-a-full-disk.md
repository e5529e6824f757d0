# Deletions of missing keys could use up a full disk's reserve

**Found** in the known issues. Each such call of an SDK stored a row for 35 minutes, and freed nothing.

**Cause.** A full disk rejected only the mutations that add objects. Omitting the row would let the call apply twice.

**Fix.** On a full disk, a group has a token bucket for the rows of calls that free no space: 8 KB/s after a burst of 512 KiB, so about 20 MiB in all. Its state is a row, and it uses the group's clock.
Beyond it such a call gets 503 and changes nothing. A deletion that finds its object, version or upload always passes.

**Test.** `CallHistoryTest`, which stored 10,000 of 10,000 rows before. It was not run on real processes.

**Cost.** Above about 100 such calls per second and group, SDKs get 503 instead of 204 or 507, also for a DeleteObjects that names a missing key. Rejections later got [their own budget](rejections-before-deletions.md).
