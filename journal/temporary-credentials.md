# Rights and temporary credentials

## Problem

Any key that could upload could also delete, and a cluster holds at most 10,000 keys, because every node has all of them. A backup
service with 40 million users needs a credential for each, and a key that ransomware cannot use to destroy backups.

## An upload that cannot destroy

Withholding `DeleteObject` is not enough. Without versioning, a PUT of zero bytes destroys an object just as well, and a tag can make a
lifecycle rule expire it. Amazon's `PutObject` covers overwriting, so Tessera adds the action `OverwriteObject`.

| Option | Result |
|---|---|
| Document that the bucket needs versioning | Unsafe by default, and again whenever versioning is suspended |
| HEAD before the PUT | A race, and one more round trip |
| A condition on the write, evaluated at apply | Chosen. Atomic, and keys that may overwrite get no condition. |
| Also acknowledge a PUT whose ETag equals the stored one, for retries | Rejected: an MD5 collision would acknowledge bytes that were not stored. |

In a session policy `s3:PutObject` includes overwriting, because policies are written for Amazon S3. The key's grant still bounds it.

## Sessions

| Option | Result |
|---|---|
| A row for each session | A replicated write for each login, and a lookup for each request |
| A token sealed with a cluster secret | A new secret to distribute and rotate, and a MAC or a decryption on top of deriving the secret |
| A plain token; the secret is an HMAC of it under the parent key's secret | Chosen. One HMAC. The request's signature authenticates the token. |

The gateway looks up the parent key for every request, so revocation is that of the key. The policy is parsed once, by `AssumeRole`; the
token carries a binary form, 113 characters for a prefix with GET, PUT and LIST. It is decoded only after the signature is verified.
The holder of a key can compute tokens without asking, which gives no right that the key lacks.

General wildcards were rejected: a 2 KiB pattern against the 1,000 keys of a batch delete, of 1 KiB each, could take a billion steps on an event loop.

## Cost

Thread CPU time to verify and authorize a GET, in µs; three runs of 200,000 requests on a busy 32-core machine:

| Signer | First version | Final |
|---|---|---|
| Access key | 1.4 to 2.7 | 1.4 |
| One session | 3.1 to 5.4 | 2.9 |
| 50,000 sessions in rotation | 8.8 to 11.6 | 5.8 to 6.6 |

The first version kept sessions in the cache of signing keys. On a real gateway the live heap grew by 5.6 MB per 200,000 sessions, toward
6.5 MB for each event loop, and each overflow also evicted the access keys. Sessions now have their own 256 entries per loop, and the
key derivation reuses one `Mac`. A cache of decoded sessions could save at most 1.5 µs, and was not built.

On a local cluster at 20,000 GETs/s over HTTP, in three rounds after a warm-up, the gateway used 64 to 81 µs of CPU per request with an
access key, 74 to 87 with one session, 77 to 84 with 200,000 sessions in rotation, and 86 to 93 per `AssumeRole`. Other load on the machine
moved these figures by more than the sessions did. After 1 million sessions the gateway's live heap held 5 MB of byte arrays and 41,000 strings;
the first version had reached 16 MB and 181,000 after 800,000.
