# C212. While two zones meet only through the third, healing replaces nobody

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Zones a and c were cut apart, and a voter in c died. After twelve times `replace_after` no group had healed, and `doctor` spoke of an outage.

**Cause.** Only members of a group relay for each other. So leaders in a could not ask the spare, and the spare took all of a for dead.

**Fix.** `core/healrelays.go`. Once a voter has been silent for `replace_after`, its group and its zone's spares relay for each other. Members pass the leader's question to the spares, so that those set up their side.
A spare that hears a zone only through relays does not count that zone's silent nodes as an outage. No message changes. Naming the nodes that the leader hears, as the tester suggested, would cover only the leader's own groups.

**Cost.** Over a bridge, healing begins after up to twice `replace_after`. A partial outage in the far zone then does not stop it.

**Test.** `TestHealingGoesOnWhileTwoZonesMeetOnlyThroughTheThird`. In the tester's script every group now heals in 16 s.
