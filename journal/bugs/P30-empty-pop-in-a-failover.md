# P30. A blocking pop under `ONCE` that finds nothing ends as `UNKNOWN` in a failover

**State:** fixed.

**How it showed.** In `moves-stranded` of `test/promises`, on `9e82811`. A leader lost its hearing, and was replaced after 0.43 s. Two pops under `ONCE`, sent to members of the connected majority
in that time, got `UNKNOWN` after 2.5 s. Every other write committed. An element that was pushed meanwhile lay in the queue for 0.6 s, and neither pop took it.
That breaks promise 5, and "a failover costs no error" of the blocking commands. Nothing is lost, and no answer is wrong. The move played no part.

**Cause.** Such a pop begins with a write, which leaves its ID unused if it finds nothing. The copy that went to the old leader could therefore still take an element.
So the origin could not say "nothing was taken" while that attempt was open. A leader that is silent never closes it, and the request waited for its deadline.
`ONCE id EVALSHA` of a script that the node lacks got `UNKNOWN` in the place of `NOSCRIPT` in the same way.

**Fix.** An empty pop still leaves the client's ID unused, but is now recorded under an ID of that one try (`Request.asTry`). It is made of the date of the client's ID, and of the origin and ticket that every entry already carries.
A later copy of the same request finds that record, and takes nothing. A client's retry has another ticket, and runs. So the null is final, and the leader says so with an outcome of its own. Below level 5 the origin still waits for open attempts ([A22](A22-unknown-for-an-unrecorded-reply.md)).
`NOSCRIPT` needs no record. The origin resolves a script's name once, so no copy of that request has the source.

| Option | Why not |
| --- | --- |
| Begin with a read of the keys and the ID, and pop only if either has something | It spares the first write, but a pop that loses a race for the element is in doubt as before. |
| Close an attempt when its term has ended | The old leader passes a late packet on to the new one, so requests would have to carry a term. |
| Send an internal ID beside the client's | A node of level 3 could not decode the request, and the entry has the same facts already. |

**Cost.** An empty pop under `ONCE` stores a record until its ID expires, as any other write under `ONCE` does. That needs level 5 ([V1](V1-level-four-changed-after-its-release.md)).

**Test.** `go test ./internal/core -run 'FindsNothing|FoundNothing'`. The test of the failover failed before the fix, and that of the late copy has a mutant.
`TestAPopThatFindsNothingOutlastsAFailover` and the schedules have lost their mark.
