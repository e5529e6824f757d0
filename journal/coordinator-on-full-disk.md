# A full disk ended its coordinator

Found by a model that tested the operator's procedures.

With no free byte, a coordinator's replica stopped, and could not be opened again. That ended the process with status 70, again at each start, although the manual says that a node that only lacks space stays.

The coordinator now logs the cause and tries again each second, if the error is a lack of space, inodes, quota or file descriptors. Any other error still ends it.

`FullCoordinatorDiskTest` shows it. On real processes with three full disks, all coordinators exited before the fix. With it none did, and a bucket was created once there was room. The fix has no cost.

A storage node that starts on such a disk cannot open its blob index. It exits with 1 and `No space left on device`, and systemd starts it again each second. That is unchanged.
