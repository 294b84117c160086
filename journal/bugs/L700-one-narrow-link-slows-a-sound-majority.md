# L700. One narrow link to a minority slows a sound majority

**State:** fixed.

**Found by** a model that tested real processes. 0.4.0 has it too.

**How it showed.** Of five nodes on links of 20 ms, one was dead, and the leader's link to another was capped at 0.1 to 0.2 Mbit/s with a buffer of 1 s. Writes at the three sound nodes had a p99 of 2.4 to 2.8 s in place of 0.1, and with other gray links some got `UNKNOWN`. That breaks promise 5.

**Cause.** A full link marked its whole zone's line as full. The leader then sent only to one majority, chosen in rotation, and let the zone's other voter rest. Half of the time it kept the voter behind the narrow link, and rested the sound one.

**Fix.** Only a follower whose own link is full may rest. A line that is really shared shows a queue on all its links, so those still rest.

**Cost.** Under a burst of four times the load on shared lines (L4), writes failed in 20 cases of 48 against 27, but 3.9% of all writes against 2.9%.

**Test.** `go test ./internal/sim -run TestOneNarrowLink`. It failed 22 cases of 48 before, and none now. The simulator could narrow only whole lines, which is why no sweep had shown this.
