# G14. A user with no rights deposes every leader, with `INFO` or `COMMAND`

**State:** fixed.

**How it showed.** A thousand connections each sent just under 2 KiB of either command, again and again. The node lost its leads.

**Cause.** A short input needed no turn to parse, however many commands it held. And any number of senders that had left their pool could
convert replies at once.

**Fix.** `a556cd2`. An input takes a turn from its 25th command, and those senders take turns too.

**Cost.** Pipelines of over 24 short commands share the two turns, as longer ones do.

**Test.** `go test ./internal/gateway -run 'ShortInput|LongRunOfReplies'`. Each was seen to fail without its half of the fix. The first
reproduction was run again with each command, and there was no election.

**Review, by a model.** Two readers who did not write the fix found that neither turn is held across a sleep or a write. The second half had no test,
and `8573871` adds one.
