# A check of encryption and bucket policies

A model that had written neither feature read the code behind [encryption](../docs/encryption.md) and [bucket policies](../docs/bucket-policies.md), and tested both with boto3, the AWS CLI, curl and nginx 1.22.
The cluster was local, with HTTPS, two gateways, three replicas and fsync, on four cores of a busy machine.

## Defects

| Defect | Found by | Fix |
|---|---|---|
| nginx served the plaintext of a public SSE-C object to a request without the key, if the bucket had CORS rules. The response had two `Vary` headers, and that version obeys only the last. | Reading both writers of the header, and then nginx | One header. Public and presigned responses are also `private`, whatever the object's `Cache-Control`, because many CDNs ignore `Vary`. |
| The manual advised a copy to get a new data key, but a copy onto the same key kept it. | Reading `Copies` | A copy that replaces no attribute encrypts again. One that replaces metadata still keeps its blobs. |
| Master keys and data keys came from a DRBG with the JDK's default strength of 128 bits. | The JCA documentation | It is instantiated with 256 bits. |
| A public read showed the count of the object's tags. | The headers of a response | It is omitted. |

A cache also serves its copy to a request that fails an `aws:Referer` condition. That header is no secret, so the manual only says so.
A revoked session gets 409 instead of 403 from CreateBucket on the denied bucket, which changes nothing.

## What held

The tests ran before and after the fixes to the responses and copies, except that events and files were searched only afterwards.

| Promise | Test |
|---|---|
| A nonce is used once | By reading: each attempt of a PUT, copy or part draws its key or salt before its only `ContentWriter`, and a repeated blob write sends the same ciphertext. After a failure, `storeBytes` finds the upload done and stores nothing. |
| Decryption in place | By reading: one predicate selects it and bypasses the cache and the shared reads. 300 ranges on eight threads were right, for objects at the limits of an inline value, a segment and a blob. |
| No row keeps a discarded key | About 1,750 keys of versions and open uploads were rotated during overwrites, completions, copies onto the same key, `bucket split` and a gateway's pause of 25 s. In the second run, one PUT's body outlasted the rotation. `prune` found no key, and both gateways read every version with the new key alone, also those that they had cached. |
| A wrong master key | Reads, writes and copies got 503 with the key's ID, and plaintext and SSE-C writes succeeded. `status`, `rotate` and `prune` exited with 1. |
| SSE-C needs its key | 100 combinations of gateway, method, parameter, condition and a missing or wrong key were refused with warm caches. Listings, changes and events had no MD5 of the content. No node's file had the content, its MD5 or the key. |
| Only the prefix is public | Missing keys, delete markers, versions, subresources and a missing bucket got the same status, body and header names as a private key. |
| A revoked session | 403 for presigned URLs and forms of both signature versions, every multipart call, copies into another bucket, a PUT whose body had started, and a waiting `?changes` |
| Conditions on encryption | They bind PUTs, copies, presigned URLs, forms and multipart uploads. |
| The bound of 10 s | A gateway that was paused during the change denied from its first response, 10.2 s after it. One that resumed at once, with all coordinators paused, served by the old policy for 0.4 s. Without coordinators, public reads continued and PutBucketPolicy got 503. |
| The bucket's default | PutBucketEncryption took 13 s with a paused gateway, which then encrypted its first PUT without a coordinator. |

## Costs

PutBucketPolicy took 1.7 to 2.4 s, whatever the policy's size.

The table has the gateways' CPU time in µs for a cached GET of 4 KiB, with sessions and HTTPS at 15,000 requests/s, in three alternating runs of 6 s. The differences are within the machine's drift.

| Policy | Runs |
|---|---|
| None | 98.8; 94.5; 85.1 |
| One `Deny` with 500 names, 20 KB | 94.8; 90.9; 87.4 |
| 102 statements with one name each, 19 KB | 99.1; 91.1; 94.5 |

[ceph/s3-tests](../docs/s3-compatibility.md#cephs3-tests) passed 472 tests in both runs. Its 319 failures also fail on 1ff1a382, which had neither feature.
