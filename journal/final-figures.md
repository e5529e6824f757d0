# The figures of 0.3.0 on one machine

[Performance](../docs/performance.md) has the results and their method. This entry has the runs behind them.

## Connections for each store

One cluster for each store, with 10,000 objects, then 4 s for each number of connections after 2 s of warm-up. The generator was that of d6adafbf for all. The host withheld at most 0.7 cores.
Each cell has the connections, the requests/s, and the p99 of reads and of writes in ms.

| Store | | | | |
|---|---|---|---|---|
| d6adafbf | 1,024: 180,105; 8.6; 40 | 4,096: 264,851; 27; 84 | 8,192: **284,786**; 77; 135 | |
| 0.2.0 | 1,024: 172,370; 8.7; 43 | 4,096: 250,817; 28; 93 | 8,192: **256,169**; 51; 154 | |
| eeb7ab9 | 512: 147,636; 6.5; 29 | 2,048: 233,455; 32; 52 | 4,096: **259,666**; 51; 71 | |
| SeaweedFS | 32: 13,689; 4.5; 13 | 128: **23,693**; 9.9; 27 | 512: 23,451; 122; 63 | 2,048: 15,303; 643; 684 |
| MinIO | 16: 3,656; 8.4; 130 | 64: 6,343; 112; 239 | 256: **6,997**; 340; 408 | 1,024: 5,730; 983; 1,532 |
| Garage | 16: 867; 55; 190 | 64: 1,474; 120; 330 | 256: **1,528**; 395; 680 | 1,024: 1,210; 3,867; 1,475 |

Each Tessera build was best at the highest number that it was given. With 8,192 connections, d6adafbf then served 258,893 and 243,309 requests/s for 15 s. A third run, at 241,766/s, is invalid:
the generator reached the machine's limit of 20,000 file descriptors.

**The peak has hardly moved since the first working version.** On this data set, all three builds write 470 to 550 MB/s to the disk and leave 3 to 5 cores idle.
eeb7ab9 ignores the SDKs' invocation IDs, so it stores no row for each write.

In one run, the checker reported 241 `LOST_WRITE` findings for MinIO, which are 404s for acknowledged objects, beside 148 LIST omissions. The other two runs had only omissions. They were not traced, so they do not show that data was lost.
