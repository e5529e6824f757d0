# Requests that affected other requests, or outlived their rights

All 16 cases of `RequestIsolationTest`, `RevocationTest` and `SignedValueTest` failed before these changes.

- **CORS.** After two XML declarations, the JDK reports version 1.0 but accepts the control characters of 1.1. The stored document
  then failed to parse in a callback whose exceptions halt the node. Checking the version was the wrong guard; the parser now
  checks the characters. A stored document that does not parse allows no origin, and the response path catches exceptions.
- **Rights.** A request keeps its authorization checks, and repeats them with the current key after its body and before each
  commit. A limit on a request's duration would instead have failed slow uploads.
- **Signed headers.** The signature joins repeated lines with commas, but operations read the first line. Verification now joins
  them. Rejecting repeats would refuse valid repeated metadata.
- **`Expect: 100-continue`.** boto3 sent three PUTs of each of 10 B, 100 kB and 8 MB through HAProxy 2.6 to a mock server that
  rejects them:

  | Server | Second PUT |
  |---|---|
  | 403 with `Connection: close`, as before | Fails or hangs, at all three sizes |
  | The same, then shuts down its output | The same |
  | 100, then 403 at once (first choice) | Answered |
  | 100, reads the whole body, then 403 | Answered, but an anonymous client can make the server read without a bound |
  | 403 without `Content-Length`, then shuts down its output (chosen; measured on a real gateway) | Answered |

  With the first choice, boto3 sent 3.9 GiB of a rejected 4 GiB body through HAProxy, in the 5 s for which a closing connection
  discards input. HAProxy removes `Connection: close` from a response, but has to close after one of unknown length. boto3 now sends 1.5 kB.
- **Version 2 URLs.** The signed text joins parameters with an unescaped `&`, so a file name `a&versionId=1` in an override signs
  two parameters. Refusing every parameter after an override would close that, but also break boto3's default URL with both a
  disposition and a type. Only the splits that gain something are refused: anything but another override, a repeated one, and
  an active content type without `attachment`.
- **Fuzzing.** The round trip found that `x-amz-tagging` accepted U+FFFE and U+FFFF, after which no XML parser could read the tags.
