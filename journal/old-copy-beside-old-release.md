# An old copy that started twice passed a peer of f76dcc0

**Found by** a model that tested old disks, on dadef22a. 4699ad66 has it too.

**Symptom.** A group had the replicas A, B and C, and B ran f76dcc0. A was verified for only some of its groups. C was killed, A's disk was copied, and 16 objects were overwritten. A then started twice from the copy while B was down.
After B's return, 4 objects had their old content and `status` was healthy, in 2 of 2 runs. Nothing was lost with one start, or with all nodes on this release; one run each.

**Cause,** from the logs and the code. The copy's other groups advance its minor generation beyond the one that B has seen, so B accepts its second start. Only B's history of the replica would show the short log, and f76dcc0 serves none.

**Ended by 0.3.0,** whose nodes reject a peer of f76dcc0, so every peer serves its history. The expected-failure test, which showed only the overtaken generation, went with it.
