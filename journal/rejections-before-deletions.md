# Rejected PUTs used up a full disk's budget for deletions

**Found by** a model that tested the fixes. Twelve boto3 processes kept uploading to a full disk. 3 of 4 DeleteObjects got 503 in all attempts, and 11,401 of 19,864 PUTs got 503 instead of 507.

**Cause.** A 507 promises that no [repetition](rejected-repetitions.md) applies, so it stores a row. Those rows shared [one token bucket](call-rows-on-a-full-disk.md) with deletions.

**Fix.** Rejections have their own token bucket: 8 KB/s after a burst of 16 MiB, or about 150,000 keys of 40 bytes. The errors of a DeleteObjects count as deletions.

**Test.** `CallHistoryTest.limitsTheRejectionsOfAFullDiskApartFromItsDeletions`. In the original case, all 45 deletions succeed, and all 26,134 PUTs get 507.

**Cost.** A group's rows can take about 50 MiB of a full disk's reserve, instead of 20. After the burst, PUTs above about 75 per second and group still get 503.
