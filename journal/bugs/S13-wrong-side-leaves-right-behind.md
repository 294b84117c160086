# S13. During a dispute the wrong side can leave the right one behind for good

**State:** fixed.

**How it showed.** In cases 515 and 1307 of `TestADisputeIsSettledAmongFaults`, wrong replicas that made a majority went on committing while the right ones were away,
and trimmed the log. No right copy could then ever hold the acknowledged writes.

**Cause.** The rule for a commit knew nothing of the sides of a dispute, and a dispute allows no snapshot.

**Fix.** In a dispute an entry commits, at the leader or early, only once a member of every side holds it. After `keep`, a rejected leader waits for the kept side (`652f01e`).
Only a voter with data speaks for a side (`49c9ea5`). While a side is absent the leader refuses writes, and `status` and `doctor` name that side and `holdfast keep` (`9d856ec`).
A leader that lags behind a commit which a member knows of steps down to learn it, so that its copy can be kept. The rule is in `replica/sides.go`.

The rule begins when the dispute does. A replica that fell behind the log before any two hashes had differed is on no side, and nothing waits for it.

**Cost.** While a whole side is down, even one outvoted machine of five, the group takes no writes until that side returns or an operator runs `keep`. If its leader changes
meanwhile it serves no reads either. At `f3c4fdb` it served both. Keeping the entries in the archive for the absent side would not be sound: the archive gives way on a full disk,
and a restart may leave a gap in it. No format or level changes.

**Test.** `go test ./internal/core -run TestScripts/dispute_side`, with a mutant for each part of the rule, each of which was seen to be caught. Cases 0 to 1,499 of
`TestADisputeIsSettledAmongFaults` pass, the two above among them. On real processes, an outvoted node was killed and the runbook's steps were followed: `status` and `doctor` gave the
reason, `compare` answered after 20 s, and writes resumed at once after `keep`.

**Review, by models.** A review of `652f01e` (X3) found that a member without data still spoke for its side, and that a removed learner was awaited for ever. It also found that no status
gave a reason for the wait. A second reader, who then wrote `9d856ec`, found that writes were left in doubt where they could be refused, and that a leader's copy could be impossible
to keep.

A third reader tried to break `9d856ec` with the generated scripts that [S1](S1-replicas-without-data-count.md) describes, about half of which keep one copy and then meet faults. None lost a write or gave a wrong answer.
One stopped the group for good after `keep`, which `581c2f2` fixes. Faults during an open dispute were not generated. A script by hand showed that the cost is wider than a side that is down: with the relay off,
a leader that is cut off from a side stays in office and refuses writes, although another voter reaches every side. `status` names the side. That is [S17](S17-leader-cut-off-from-a-side.md), which is partly fixed.
