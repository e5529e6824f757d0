# Measuring where the time goes

## Problem
The [table of 0.2.0](time-at-0.2.0.md) came from throwaway scripts and patched servers. Nobody could repeat it after a change, and an
operator could see that a request was slow, but not why.

## Stages
Each request has a `RequestTrace`: an array of nanoseconds by stage, and up to six nodes. A mark is one clock read and allocates nothing.
Its cost was not measured by itself.

| Option for the metrics | Verdict |
|---|---|
| A histogram for each stage | Rejected. The p99 of a stage belongs to other requests than the p99 of the total, so the stages of the slowest 1% cannot be derived. |
| A sample of whole traces | Rejected. It needs an endpoint and a format of its own, and Prometheus could not show it. |
| The stages' sums, kept apart by the request's total latency | Built. Sums of any gateways and periods add up, and a request increments about four counters. |

The bands grow by factors of 1.5 and 1.33. The slowest 1% usually starts inside a band, which then counts with its mean, so that row can be
too low by up to a third. Counters are registered at their first use; all of them would be 378 series for a gateway.

The trace starts when the head has been parsed. It therefore misses the time in the socket's buffer, which was half of a typical read in 0.2.0.
The table shows that only as the difference from the clients' latency. Seeing it would take a system call for each request.

The log of slow requests leaves out the time of the client's body, or every upload from a phone would be in it. Its limit of 10 lines
in 10 s holds for the whole process, because a failover makes thousands of requests slow at once.

## The table
| Option | Verdict |
|---|---|
| The generator scrapes all servers | Rejected. Stolen time and thread groups are only in `/proc`, metrics listen on loopback by default, and a partition would hide the machines of interest. |
| Each machine samples at the phases' borders | Rejected. It would have to know them, and a preload ends when it ends. |
| Each machine samples every second, and the phases are matched afterwards | Built. It needs only clocks that agree, and it works with the servers of 0.2.0. |

Only samples inside a phase count. Their increase is divided by the requests that the generators' timelines have for the same seconds, so
an idle or busier neighboring phase does not leak in. In one check against the generator's own figure, which covers the whole phase, the
servers' CPU time was 264 against 258 us, and 711 against 688 us. Ten nodes and a generator wrote 215 kB in 33 s. Sampling them took
0.03 cores in the generator, and about as much in each gateway while its code for metrics was not yet compiled.

Generators with one seed and one start time would draw the same arrival times and gateways, and send in bursts. With `--start-at`, the
prefix is therefore part of the seed.

## Controls
A scenario's control runs first, in the same process and on the same data. So a cold server makes the control look worse, never the shape:
after 3 s of warm-up on 4 cores, the control of `slow-uploads` had a write p99 of 2,966 ms, and the shape 307 ms.
