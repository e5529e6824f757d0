# bench took its own failures for the store's

## Symptom
Models that measured the cluster saw `bench` report three NullPointerExceptions in `Content.matches` without a trace, and end with a stack trace when it lacked file descriptors.

## Cause
An exception in the check of a body counted as a transport error: the request was retried, the response stayed unchecked, and the run could pass. After one in the check of a
whole response, the request never ended. A socket that could not be created counted as the store's failure too, and reading the generator's CPU time needed a descriptor.

## Fix
Such an attempt makes the run incomplete, with exit status 3. The message has the exception's first frames, or names `ulimit -n`.

## Test
`BenchTest.isIncompleteIfTheCheckOfOneResponseThrows` and `ChaosIT.benchExplainsThatItLacksFileDescriptors`

## Still open
The NullPointerException was not reproduced: 105 JVMs (Temurin 25.0.3) compared direct, heap and read-only buffers for 3 s each, with changing branch profiles. No value in that method can be null.
JDK-8385993, "C2: Incorrect escape analysis in reduce allocation merges causes NPE", would fit its short-lived buffers, but nothing shows that it is the cause.

It then occurred once in `ChaosIT`, with a trace: the argument of `Content.matches` was null. That is the result of Netty's `nioBuffer`, which is never null, so the compiler is the likely cause, and it could affect a node too.
Every process now runs with `-XX:-ReduceAllocationMerges`. Nothing proves that this ends the exception, and its cost in speed was not measured.
It has not recurred with that flag: not in 11.5 million requests of [the cold witness's measurement](cold-witness-early-end.md), nor in [the runs of 6b383552 with faults](outages-at-scale.md). It is therefore no longer a known issue.
