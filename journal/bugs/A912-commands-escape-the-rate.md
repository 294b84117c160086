# A912. `KEYS`, `RANDOMKEY` and `WATCH` escape a user's rate

**State:** never released.

**How it showed.** A model that tested real processes sent them as a user with `rate = 20`, and was not slowed.

**Cause.** The session runs these itself, and only the commands that go straight to a group took a turn.

**Fix.** They take one too. A walk over many pages counts as one command, as a script does.

**Test.** `go test ./internal/gateway/session -run TestEveryCommandThatAsksAGroupCountsAgainstTheRate`.
