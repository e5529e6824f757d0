# A bucket from a restored backup answered 503 for good

Found by a model that tested the recovery procedures.

A bucket was deleted after `state backup`. After `state restore` and `state resume --force` it was listed again, but every request got 503, DeleteBucket included. Its groups had closed it in deletion attempt 1,
and the restored registry had attempt 0, so no gateway reopened it.

A forced resume now raises every bucket's attempt by a million, as it does the volumes' membership versions. The first request that finds the bucket closed reopens it, empty.
`StateRecoveryTest.resumeSkipsTheDeletionAttemptsThatTheBackupMayLack` shows it. The resume's log entry now holds every bucket.

## The same backup, twice

A lead from reading, which `StateRecoveryTest.secondResumeFromOneBackupSkipsTheNumbersOfTheFirst` confirmed. A second resume from one backup chose attempt 1,000,000 again, below that of a deletion after the first resume.
The volumes' membership versions and the state's version repeated too. Each gap now grows with the age of the restored state: by one per second, and for the version per millisecond.
That relies on the leader's clock, and on less than one deletion attempt or membership change per second on average between the two resumes.
