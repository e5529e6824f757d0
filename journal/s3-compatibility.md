# How far to follow Amazon S3, and where Ceph's tests differ

## Signature Version 2
The plan was Version 4 only. The first run of ceph/s3-tests passed 269 tests, and 17 form tests failed on their Version 2 policies.
That looked like an old habit of the suite, until a check showed that current boto3 with default settings presigns URLs with
Version 2 as well. A Python backend that hands upload URLs to browsers is the typical photo application, so refusing it would have
failed the first thing that such a user tries.

Options: document `signature_version="s3v4"` (no longer default settings); support all of Version 2 (25 more tests, but bodies
are never signed, and no current client needs it); support it in URLs and forms only. The last was chosen. Amazon S3 signs only a
fixed list of query parameters in Version 2, so a sub-resource that is newer than the list can be appended to a URL. Here every
parameter is signed, which costs presigned listings with a prefix. With checksum fields exempt from form policies and a negative
`X-Amz-Expires` treated as expired, the result is 288. That includes `test_list_buckets_paginated`, which passes only when no
other test runs beside it.

## Tests that were left failing
- Accepting `public-read` without honoring it would pass more tests, by reporting a guarantee that does not exist. To exercise the
  CORS, form and presigning tests that merely start from a public bucket, a scratch copy of the suite used `private`, and accepted
  416 for part numbers. What still failed there needed anonymous access, a second account or Version 2 headers, or expected 403
  instead of 400 for a lifetime above 7 days.
- Three tests expect `-N` on the checksum in GetObjectAttributes. A report checked against Amazon S3
  (https://github.com/floci-io/floci/issues/3083) shows it without, so it stays without.
- `416 InvalidPartNumber` is Amazon S3's answer as far as I know; nothing here was run against Amazon S3.

## Deadlines of copies
A write's deadline starts at the request's last byte, so that a delayed request cannot resurrect a deleted object. A copy has no
body, and one of 5 GiB would always miss a deadline taken at its arrival. Above 4 MiB the source is therefore treated as the body:
the copy stops when the client disconnects, and the deadline starts when the last block is requested. No write is sent to its
group after its connection has closed.

## Fuzzing
One minute of Jazzer per target: 19.8 million inputs for ranges, 4.1 million for `aws-chunked`, 2.1 million for forms and 1.4
million for XML found nothing. The request head target failed after 607 inputs: Netty's date parser returns null for garbage but
throws above 64 characters, which made a long `If-Modified-Since` a 500. After the fix it ran 1.3 million inputs. The seeded
one-byte mutations that the build runs had missed it, because they never lengthen an input.

## A review of the parsers and signatures
Each finding got a test that failed before its fix.
- **"Every parameter is signed" was not enough in Version 2.** The signed text joins decoded parameters with `&` and `=`, so the
  holder of a URL could send `tagging%26versionId=null` as one unknown parameter. A read ignores those, so GetObjectTagging or
  ListParts became GetObject, and a forced `response-content-disposition` could be dropped. Refusing every `&` in a value would
  refuse `filename="R&D.pdf"`, so only a value that reads as a further parameter is refused. The opposite change, splitting a value
  that the signer filled with `&name=`, cannot be detected.
- **Checksums in a presigned PUT were all ignored**, because SDKs put the checksum of an empty body there. Now only that value is.
- **The JDK's StAX parser is quadratic in namespace declarations**, which its attribute limit does not count: 25,000 took 0.4 s,
  100,000 took 5 s, and 240,000 (3.8 MB) took 25 s, on a shared machine. Without namespace processing they count as attributes.
  Long comments, CDATA, character references, names and many processing instructions were linear, under 0.8 s at 4 MB.
- **XML 1.1 admits `&#1;`.** A CORS rule with such an ID would be stored as XML 1.0, which every response for the bucket parses.
- A control character in a DOCTYPE makes the JDK throw `MissingResourceException`.
- A wrong guess: that Netty's two-way `indexOf` misses periodic form boundaries. It agreed with `String.indexOf` on 3 million inputs.
- A future wrapped each 404 in a `CompletionException` with a stack trace. `S3Exception` now is one: about 3.9 us became 0.3 us
  in a rough loop at a stack depth of 30.
