# H920. `rewind --to latest` is refused if the history ends in a hole

**State:** never released.

**Found by** a model tester, in the last check of 0.5.0: the schedule `shared-random` with the seed 70102, on `b1067ec2`. An earlier run met it just after a `keep`.

**How it showed.** The follower was killed while slots moved and nodes failed. `latest` then failed with "the history has a hole there", and listed the times that could be had. Those ended 1.0 s earlier, and 2.6 s earlier at a second try.
It gave no wrong data, and the last listed time is the way round. But the steps for a lost region use `latest`, and a region that fails is likely to leave such an end.

**Cause.** `latest` means the last point, and not the last time that can be had. A rewind passes over a short hole only forwards. The follower had warned of no broken log, so this hole was probably a point that lacked the mark of a group which had just gained or lost all its slots. That was not traced.

**Fix.** If the last point cannot be had and no file is damaged, `latest` is the last time that can be. The command says so, and names the time. The tester's schedule was not run again.

**Test.** `TestTheLatestTimeIsTheLastThatCanBeHad` in `internal/admin/history` failed before the fix.
