# K50. A leader admits more writes than its disk has room for

**State:** fixed.

**How it showed.** The journal on full disks admitted it. In the simulator a leader whose state machine is held up for 400 ms takes over 3 MiB of
writes, with 1 MiB to spare. On a real disk that would eat into the reserve, which deletions and compactions need. That was not staged.

**Cause.** `core/disk.go` counts the entries that have yet to be applied against the spare room, but only a follower acts on it. A leader goes by
`lacksSpaceFor`, which looks at the measured fullness alone.

**Fix.** A leader sheds writes that store values while the entries that it has yet to apply would take all that its disk can spare (`3fa88ea`). That is the count by which a follower refuses entries. Deletions go on.

**Cost.** Each entry counts three times, as on a follower. So a write gets `TRYAGAIN` once the node's unapplied entries pass a third of the free space beyond half the reserve. On a disk of 8 GiB or more that is not full, that takes over 170 MiB of them.

**Test.** `go test ./internal/core -run 'AdmitsNoMoreThanItsDisk|WhoseDiskHasRoom'`. The first is the first reproduction, and showed the bug before the fix. The second sends the same burst to a disk with 12 MiB to spare, and nothing is shed.

**Review, by a model.** A reviewer had up to 50 clients overwrite ten keys on one real process, for 2.5 s with each size of value. On a disk of 1 GiB nothing was shed, nor on one of 128 MiB with values of 1 kB or 100 kB.
With values of 1 MB on that disk, one write of 280 got `TRYAGAIN`, where `f3c4fdb` refused none of 253.
