# N205. A node of an older release with no replica serves a finalized cluster, and answers wrongly

**State:** fixed.

**How it showed.** A model tester saw it on real processes of `9e828116`, in three runs of three. `DBSIZE` counted 54 of 200 keys, and `FLUSHALL` left the other 46. The node's `/readyz` was 200, and `doctor` was silent. The tester's script still showed it on `4b7d17db`.

**Cause.** By reading: only a replica or a raised directory stops an older program, and finalized nodes still offer links of lower levels. A spare of `9e828116` beside level 5 was not tried.

**Fix.** A node offers no link below its directory's level, as [X7](X7-an-old-leader-removes-a-voter.md) describes. The old node refuses every request. Refusing only its requests would have left it in censuses and elections.
Its own `/readyz` is the old program's, and may still pass.

**Test.** `TestAnOlderNodeGivesNoAnswerAfterFinalize` in `test/operations` brings back a voter and a spare, of `3f89889` and of `9e828116`.
