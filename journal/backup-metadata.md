# The rclone recipe passed its checks with wrong user metadata

**Found by** a model that tested the operator's tools, on dfb80b8e.

**Symptom.** An object was uploaded again with the same bytes and other metadata. A backup that started two days later kept the old metadata. Entries with some names were lost in the first copy.

**Cause.** `sync` skips such an object, and the second pass covered only the last day. rclone also keeps its own properties and the user's metadata under one set of names,
so it drops `tier`, `content-type`, `cache-control` and `md5chksum`, and rewrites `mtime` and `btime`.

**Fix.** The recipe keeps the date of its last complete pass in a file. It also compares the user metadata of both ends, from the headers that rclone logs, because its listings show the merged set.
A comparison with the AWS CLI would start two programs for every object.
A model that tested this check found that rclone exits with 0 after a failed HEAD, and that virtual hosts shifted the keys. It now fails on a logged error, except the 404 for a key that rclone cannot copy. It reads the addressing style from the listing's request, because some providers ignore `--s3-force-path-style`.

No option of rclone 1.60 that we know separates those names. So the recipe restores the metadata of the objects that differ with the AWS CLI, by a copy onto the same key, which transfers no bytes between the stores.
That includes `btime`, which rclone sets anew in every copy. A source that rclone has written has it on every object, so the manual says how to leave it out.

**Tests.** `MigrationIT.repeatedBackupCopiesMetadataThatChangedDaysAgo`, `checkNamesMetadataThatRcloneDropped` and `copiesMetadataWhoseNameRcloneReserves`.

**Cost.** The check sends one HEAD at a time for every object, to each end. A backup copies every object again that was written since the day before the previous one.
