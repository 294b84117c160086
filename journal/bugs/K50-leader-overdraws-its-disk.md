# K50. A leader admits more writes than its disk has room for

**State:** fixed.

**How it showed.** The journal on full disks admitted it. In the simulator a leader whose state machine is held up for 400 ms takes over 3 MiB of
writes, with 1 MiB to spare. On a real disk that would eat into the reserve, which deletions and compactions need. That was not staged.

**Cause.** `core/disk.go` counts the entries that have yet to be applied against the spare room, but only a follower acts on it. A leader goes by
`lacksSpaceFor`, which looks at the measured fullness alone.

**Fix.** A leader sheds writes that store values while the entries that it has yet to apply would take all that its disk can spare (`3fa88ea`). That is the count by which a follower refuses entries. Deletions go on.

**Cost.** Each entry counts three times, as on a follower. So a write gets `TRYAGAIN` once the node's unapplied entries pass a third of the free space beyond half the reserve. On a disk of 8 GiB or more that is not full, that takes over 170 MiB of them.

**Test.** `go test ./internal/core -run 'AdmitsNoMoreThanItsDisk|WhoseDiskHasRoom'`. The first is the first reproduction, and showed the bug before the fix. The second sends the same burst to a disk with 12 MiB to spare, and nothing is shed.

**Review.** Nobody has yet tried to break the fix.
