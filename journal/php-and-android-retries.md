# The retries of the SDKs for PHP and Android applied twice

**Found by** a model that tested the clients, on real processes. f76dcc0 has it too.

**Symptom.** After one lost response, a call undid a later write, added a second version, or got 412 for its own object.

| SDK | Cause | Wrong of 30 calls | Now |
|---|---|--:|--:|
| PHP 3.416.2 | Its IDs are 32 hexadecimal digits, and only a UUID counted as random. | 15 | 0 |
| PHP 3.369.38 | The same, and its headers are `aws-sdk-invocation-id` and `aws-sdk-retry`, which were not read. | 30 | 0 |
| Android 2.81.1 | The same headers, with a UUID | 30 | 0 |

**Fix.** `SdkHeaders` reads both pairs of headers, also at the connection limit. 32 digits count as random only with `aws-sdk-php` in `User-Agent`, because another client might hash its request, and a wrongly trusted ID drops a write.

According to their sources, both SDKs draw the ID for each execution, outside their retry loop. Each of the three added 30 versions for 30 equal calls, which in PHP included one command object that was executed ten times, and ten forked processes.
The source of the SDK for iOS of July 2021 has no such header, so its retries equal new calls, like those of any client without an ID.

**Tests.** `SdkHeadersTest`, and `ConnectionLimitTest`.

**Cost.** The writes of these SDKs now store rows, and their errors take a commit, like those of the other SDKs.
