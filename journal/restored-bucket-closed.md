# A bucket from a restored backup answered 503 for good

Found by a model that tested the recovery procedures.

A bucket was deleted after `state backup`. After `state restore` and `state resume --force` it was listed again, but every request got 503, DeleteBucket included. Its groups had closed it in deletion attempt 1,
and the restored registry had attempt 0, so no gateway reopened it.

A forced resume now raises every bucket's attempt by a million, as it does the volumes' membership versions. The first request that finds the bucket closed reopens it, empty.
`StateRecoveryTest.resumeSkipsTheDeletionAttemptsThatTheBackupMayLack` shows it. The resume's log entry now holds every bucket.
