# The baseline

Commit eeb7ab9 is the first version that serves S3 through the witness on a multi-process cluster. Later versions
are measured against it with `bin/benchmark tessera`. Its Java code is that of 10e52d8; it adds only that script and documents.

## Main mix

An idle 32-vCPU virtual machine, defaults, commands and configurations as in `docs/performance.md` at the tag. Rounds alternated
between the peers and Tessera. In round 1 the vCPUs waited 152 to 192 s for the host, against 7 to 43 s later; it is the
slowest round of every store, and is kept. No request failed in any run.

| Store | Round | Requests/s | Per CPU-second | GET p50 / p99 ms | PUT p50 / p99 ms | Preload PUT/s | Violations |
|---|---|--:|--:|---|---|--:|---|
| Tessera | 1 | 95,817 | 5,351 | 3.3 / 14.3 | 18.4 / 49.9 | 22,698 | 0 |
| | 2 | 116,543 | 5,922 | 2.9 / 12.2 | 12.7 / 40.2 | 22,952 | 0 |
| | 3 | 112,818 | 5,729 | 2.9 / 13.2 | 13.2 / 47.1 | 24,064 | 0 |
| SeaweedFS | 1 | 19,724 | 919 | 4.8 / 11.7 | 20.0 / 35.3 | 5,919 | 0 |
| | 2 | 20,516 | 918 | 4.6 / 11.3 | 19.3 / 32.4 | 7,330 | 1 invalid response |
| | 3 | 23,012 | 967 | 4.1 / 10.1 | 17.3 / 28.9 | 7,084 | 1 invalid response |
| MinIO | 1 | 5,270 | 317 | 4.0 / 184 | 34.1 / 184 | 1,048 | 14 LIST omissions |
| | 2 | 7,219 | 340 | 3.2 / 102 | 23.3 / 89.6 | 958 | 19 LIST omissions |
| | 3 | 7,542 | 345 | 2.9 / 126 | 23.0 / 55.0 | 1,192 | 16 LIST omissions |
| Garage | 1 | 1,133 | 324 | 12.5 / 78.9 | 126 / 254 | 246 | 5 resurrections, 5 non-monotonic reads |
| | 2 | 1,268 | 347 | 10.6 / 67.1 | 115 / 235 | 291 | 9 resurrections, 1 non-monotonic read |
| | 3 | 1,289 | 351 | 10.4 / 69.6 | 115 / 233 | 277 | 5 resurrections, 3 non-monotonic reads |

Tessera's cache hit rates were 78.7%, 80.1% and 80.0%, and each run ended by verifying all 1.4 to 1.5 million keys.
In round 3 it used 175 us of CPU per request, against a goal of 55: gateways 10.1 cores, storage 8.3, witnesses 1.2,
coordinators 0.05. The generator used 4.2, so about 8 cores were idle. Each gateway stays at 5.0 cores, which suggests
saturated event loops (not profiled). Read p99.9 is 41 to 48 ms, over three times p99; the cause is not traced.
With 200,000 objects and 15 s at e2a4f04, two runs gave 119,638 and 126,764 requests/s, and 6,466 and 6,662 per CPU-second.

The peers got smaller data sets because a million objects would take MinIO 16 minutes and Garage an hour to preload.
Sizes and connection counts came from one 3 s trial each, with no sweep. Their violations were not traced.

## Acceptance checks

One run each on a busy machine, with `--cores 4 --memory 8GiB`, so the times are rough.

| Check | Result |
|---|---|
| AWS CLI 1.45 `s3 sync` up and down: 201 small files and one of 1 GiB | Identical bytes; 9 s up, 7 s down |
| Single PUT and GET of 5 GiB with curl (unsigned payload), gateways at `-Xmx512m` | ETag and MD5 match; 18 s and 19 s |
| SIGKILL of a witness, main mix at 2,000 requests/s on 20,000 objects | No violation or failure; longest outage 238 ms |
| Then SIGKILL of a storage leader, same load | No violation or failure; longest outage 122 ms |
| Then, after the load, SIGKILL of every process, `cluster start`, `bench --state FILE --duration 0s` | Ready in 7 s; 28,643 keys verified, no violation |

SIGKILL keeps the page cache, so the last check does not test fsync. `ClientsIT` covers the AWS SDK for Java, and
`BenchTest.reportsPlantedDefect` the planted stale read, lost write and resurrection; neither was rerun for this record.
