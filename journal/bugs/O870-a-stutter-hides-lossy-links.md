# O870. A stutter hides lossy links from `doctor`

**State:** fixed.

**How it showed.** On a loaded machine `TestDoctorNamesEachFault/loss` named one link where a whole zone lost 30%. With six to eight clusters on three cores, `loss` and `loss everywhere` failed 2 of 78 runs.
One named 12 of 20 links. The other named a second relay, which a busy node may well have used.

**Cause.** `doctor` looks three times, keeps each kind of finding that it saw twice, and words it from the newest look. A host that stutters makes lossy links seem full for a moment, and a full link is not called lossy.
If that happens in the last look alone, the finding that they are full is dropped, and the finding of loss has lost those links. A build that logged each look showed it: "zone a to zone b is full" and "the link from n0 to n1 loses 26%", between two looks that said "zone a to zone b loses".

**Fix.** When only one look saw a full link, the other looks word each finding that they saw too.

**Test.** `go test ./internal/admin/doctor -run TestAStutterAtTheLastLookHidesNoLoss`, which failed before.
