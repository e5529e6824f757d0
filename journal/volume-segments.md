# Segments for each volume, with footers

## Problem

All volumes shared all segments. A node has about 12 writable volumes, so one that moved away left each segment 92% live, and compaction freed nothing.
Rebuilding a lost index read every byte: 44 hours for 60 TB. Compaction of idle segments freed 30 to 46 MB/s.

## Method

A program drove one `BlobStore` with 12 volumes, each append to a random one. *Photos* are 1 to 4 MiB, *mixed* blobs are log-uniform from 256 KiB to 4 MiB,
*thumbnails* are 256 to 600 KB, and *small* blobs are 1 to 14 KB in batches of 8. The machine had a load average of 20 to 120, and two runs of the same code differed by up to
a factor of two in speed. So the decisions rest on counts, and each figure is from one run.

## Which segment a large blob goes to

One `fdatasync` covers one file, so strictly separate segments would cost one for each volume in a commit: up to nine times as many for thumbnails.
A commit therefore still goes to one file. It takes the first waiting blob and the other waiting blobs of that volume, up to 8 MiB instead of 4, or else it is shared as before.

The first rule chose the volume's segment if that commit was at least half as long as a shared one. Commits for each append, and the share of bytes in shared segments:

| Blobs | Writers | Before | First rule | Shared |
|---|--:|--:|--:|--:|
| Photos | 2, 8, 24 | 0.97, 0.82, 0.83 | 1.00, 0.63, 0.43 | 0%, 7%, 1% |
| Mixed | 2, 8, 24 | 0.95, 0.42, 0.42 | 1.00, 0.43, 0.30 | 0%, 43%, 11% |
| Thumbnails | 2, 8, 24 | 0.83, 0.22, 0.11 | 1.00, 0.24, 0.11 | 0%, 93%, 98% |

That was up to 20% more for short blobs. The final rule shares every commit under 2 MiB that other volumes' blobs could lengthen.
With it, thumbnails need 0.79 and 0.20 commits with 2 and 8 writers (the old code, run alternately: 0.91 and 0.22), mixed blobs 0.42 and photos 0.63 with 8.

Taking one volume's blobs first reorders the queue. With 24 writers of mixed blobs, p50 went from 69 to 35 ms and p99 from 111 to 176 ms. The first waiting blob is always in the next commit, so none starves.

## Small blobs are sorted when they are copied

They keep the shared log, whose group commit needs 0.04 commits for each append. Compaction could leave them shared too, or sort them:

| 256 MiB, 96% deleted | Commits | Written, MB |
|---|--:|--:|
| Before: one commit for each read | 701 | 24 |
| Collected in buffers of 8 MiB, shared | 4 | 11 |
| Collected and sorted (chosen) | 48 | 11 |

Sorting costs one commit for each volume and buffer, which is still a fifteenth of what compaction needed before. Unsorted, the move of a volume with 43 MB of small blobs freed nothing; sorted, it freed 44 MB without a copy.
Segments without garbage are never compacted, so a schedule rewrites them after 5 to 10 minutes, at `scrub-rate`. That writes each long-lived small blob once more: 541 MB in 773 commits for 512 MiB.

## Footers

| Option | Why not |
|---|---|
| Append footers to old segments | Most have salt 0, so a client could end a blob with a forged footer, which recovery would trust after a crash. They also have to be sorted anyway. |
| A second file for each segment | Twice the inodes, and a segment would no longer describe itself. |
| Write the footer with the last commit | A power loss could keep the footer and tear the records that it lists. |
| Sync the footer | One more `fdatasync` for each segment, to save reading 64 MiB after a power loss. |

So every new segment has a salt, the footer follows the last sync and has none of its own, and one mechanism, the rewrite, handles old, shared, torn and short segments.

| Rebuild of the index | Read before | Read now |
|---|--:|--:|
| 512 MiB of photos | 100% | 0.020% |
| 3 GiB of photos | 100% | 0.013% |
| 512 MiB of small blobs | 100% | 0.086% |
| 80 MiB of blobs of 1 to 3 KB, each in a batch of its own | | 0.90% |

The price: a rebuild no longer verifies records, so corrupt ones wait for a read or the scrubber. Where that could lose data, it does verify. A repair leaves a corrupt and an intact record of one blob,
and indexing the first would make compaction delete the second.

A crash leaves up to 51 open segments instead of 3, and the next start reads them: by my estimate at most 3.5 GiB, and 0.8 GiB with 12 volumes.
I had assumed that a stop seals them. An upgrade of a real cluster from 0.2.0 showed otherwise: a node halts without closing its store, so every restart pays this.

## Compaction

Its rate was not limited by the disk. After each idle segment it slept 500 ms, and after each removal three times that removal's duration. Both pauses now apply only while clients write,
the first as long as the copy took. Reads also overlap writes.

| Photos or small blobs, a third deleted, no clients | Before, MB/s freed | Now |
|---|--:|--:|
| 512 MiB of photos; `dd` wrote 1,400 MB/s | 47 | 254 |
| 512 MiB of small blobs | 36 | 182 |
| 3 GiB of photos, at a load average of 100, with uploads at 130 to 210 MB/s | 24 | 72 |

Freed means `disk_bytes`. The file system gets up to 2 GiB of it 12 s later, when the spare files expire. The files of a removed volume never become spares:
the move of a volume with 293 MB of photos freed 282 MB in 0.5 s without a copy, and nothing before. The rest was in shared segments.

**Half of the disk's speed is out of reach for copying.** With a third deleted, each freed byte costs two read and two written, so a disk that does one at a time frees at most a quarter of its speed.
Punching holes over large dead records would need no copy. I did not build it: a footer would then list records that are gone, so a rebuild would report them as corrupt or lost, and each hole is a discard, which [blocks the disk](disk-stalls.md#deleting-a-segment-blocks-the-disk).

## What follows

- **Erasure coding.** `SegmentState.volumeId` and the footer tell which files hold a volume. Replicas cut their segments differently, so a coder has to work from one replica's files.
- **A deadline for deleted bytes** is one more condition in `RewriteSchedule`, with the time of a segment's first garbage. Spare files and the unused ends of reused files also hold deleted bytes, until they are overwritten or freed.
- **Several disks.** A store has no static state. Its metrics have no tag for the disk, so each store needs a registry that adds one.

## Photo uploads through S3

PUTs of 3 MiB on 16 connections ran for 4 s on 32 cores, with three fsynced copies on one disk, right after 35 s of the main mix. Three alternating runs gave 450, 451 and 526 MB/s for 19a21162, and **386, 404 and 409 for cc632cfa**.
That looked like a loss of a tenth, but **it did not recur on fresh clusters.** Three more alternating runs of 19a21162 and 1ff1a382, by the second:

| Uploads/s | 19a21162 | 1ff1a382 |
|---|---|---|
| The first two measured seconds, within [the disk's burst](disk-bandwidth.md#cause) | 196, 173; 169, 172; 150, 169 | 190, 204; 185, 188; 157, 173 |
| The last three seconds of a later load, with the burst used up | 58; 54; 55 | 60; 47; 55 |

Both builds wrote about 8.5 GB before the rate fell to a third. A mean of 4 s therefore measures how much of the burst an earlier load has left, and the paced compactions of the later build probably left less. Nothing was changed.
