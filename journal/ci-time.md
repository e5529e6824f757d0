# The duration of CI

`.ci/run` took 19.5 to 27 minutes on 32 cores, because modules and multi-process test classes ran one at a time. The classes' times
add up to about 19 minutes, much of it waiting for timeouts.

**Change.** `bin/test` builds one module for every 8 cores, and runs one test class for every 5. With 2 cores, both stay serial.
No test changed.

**Ports.** The launcher probes for free ports from a random one on. With parallel clusters, a port can be free because its node is
starting or has just been killed. A range for each fork number would collide between two builds on one machine. So each test JVM
claims one of 60 ranges by listening on its first port, and passes the range to the launcher as `TESSERA_FIRST_PORT`.

**Result** (rough: other builds raised the load average to about 50). Linters and unit tests of all modules took 3.4 minutes. With six
forks, the seven classes that a first run had not finished took 3 minutes, the slowest being `BlobHealingIT`; the other five took at most 2.
That suggests 8 to 9 minutes in all. One uninterrupted run was not timed.

**On 2 cores** (`taskset`, at d32e3f9, on a machine whose other cores were busy), one uninterrupted `.ci/run` passed in 45.6 minutes with no change to any test:
10.4 for the other modules, and 35.3 for `cli`. The slowest classes were `RestartIT` (6.9), `DiskLossIT` (4.9), `ClusterManagementIT` (4.9) and `ClientsIT` (4.8).
