# O40. A new leader with a full disk says that the group's disks are full

**State:** fixed.

**How it showed.** The script `disk_leader` failed in 10 of 24 draws of timing, with `OOM the group's disks are full` although four disks had room.

**Cause.** A leader whose disk is full hands over, and holds requests meanwhile. It may hand over only to a voter that it has heard to be proven, which takes a heartbeat after its first commit.
Until then it refused writes for good. That is just when the requests that waited through the election arrive.

**Fix.** A leader that is full, and knows a majority of better disks, answers that it is no leader. The origin keeps the request and tries the successor.

**Cost.** If no voter becomes fit to take over, such a write gets `TRYAGAIN` at its deadline, and not `OOM` at once.

**Test.** The last case of `go test ./internal/core -run 'TestScripts$/disk_leader'`, which fails without the fix.

**Review.** A model that had not written the fix read it, and found no fault. The write is refused before it is proposed, so both outcomes are true. It staged no case of its own.
