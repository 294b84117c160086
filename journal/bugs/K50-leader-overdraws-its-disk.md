# K50. A leader admits more writes than its disk has room for

**State:** open.

**How it showed.** The journal on full disks admitted it. In the simulator a leader whose state machine is held up for 400 ms takes over 3 MiB of
writes, with 1 MiB to spare. On a real disk that would eat into the reserve, which deletions and compactions need. That was not staged.

**Cause.** `core/disk.go` counts the entries that have yet to be applied against the spare room, but only a follower acts on it. A leader goes by
`lacksSpaceFor`, which looks at the measured fullness alone.

**Fix.** None has been tried. The leader should shed writes that add data while `Disk.spent` holds, as its followers refuse them.

**Cost.** None yet.

**Test.** `go test ./internal/core -v -run AdmitsNoMoreThanItsDisk` is marked as expected to fail, and shows the bug. It fails as usual if an
acknowledged write is missing.

**Review.** There is no fix to review.
