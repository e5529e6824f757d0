# A noncurrent null version's date validated the next null version

**Found by** a model that tested date conditions, on 4f0a57f7.

**Symptom.** Versioning was suspended, enabled and suspended between writes of one key, within 2 s. The date of `?versionId=null` then gave 304 for a null version with other content.

**Cause.** A write with the current object's entity tag keeps that object's dates. With suspended versioning, it also replaces a noncurrent null version, whose content was not compared.

**Fix.** A null version that follows a version with an ID always counts as new content. The date range of the current object covers that of any noncurrent version, so no other row is read.

**Test.** `DateConditionTest.distrustsTheDateOfAReplacedNoncurrentNullVersion`.

**Cost.** Such a write of equal bytes, in the second of its predecessor, gets a later date.
