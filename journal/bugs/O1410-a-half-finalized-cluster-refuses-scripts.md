# O1410. While some groups are at level 5 and some at 6, scripts that publish are refused

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** `finalize` was killed while a channel's group was at level 5, and another at 6. One connection ran a script that published in the raised group, and then one in the other.
Each of its later scripts in the raised group got `TRYAGAIN`, and so did its `PUBLISH`. `doctor` said nothing. Once `finalize` was run again, all the messages came, in order.

**Cause.** A raised group puts messages in its outbox, and a group of level 5 has no command to take them (`queueCommand` in `kv/outbox.go`). The connection's later messages wait for the first.

**Between levels 6 and 7** the same staging passes, in the simulator and on real nodes, since both have inboxes. By reading, the one step that level 7 adds between groups records a refusal, and its sender does without it at level 6.

**What to try.** Raise in two steps, so that every group has an inbox before any uses its outbox. At least have `doctor` report groups of different levels. Nothing was tried.

**Test.** `TestScriptsPublishBetweenGroupsOfTheFifthAndSixthLevels` in `internal/sim` is expected to fail. `TestScriptsPublishBetweenGroupsOfTheSixthAndSeventhLevels` passes.
