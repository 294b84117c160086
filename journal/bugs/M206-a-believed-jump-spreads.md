# M206. One group that believes a jump of the clocks expires the keys of all the others

**State:** fixed.

**How it showed.** A model tester set all wall clocks an hour ahead, and ran `add-groups`. Within 5 s the old group had lost all its keys with lives, though no node had restarted. So it did when most of another group restarted.

**Cause.** A node's steady time is shared by its groups. A node gave up its jump if any group's log had passed it, or any voter had a later steady time. A new or restarted majority takes the jumped time, and both rules passed that on.

**Fix.** Both rules now take only evidence from before the jump: the time that a log had reached by then, and the peers' processes that had a steady time by then. No message changes.

**An option that lost.** The tester suggested counting jumps from the start of each process, so that the new group would hold to steady time too. A time service often steps a clock just after a boot, and idle nodes would then hold to
the wrong time with nobody to correct them. So a group that is founded on idle nodes during a jump believes it, as in [K25](K25-three-clocks-jump-ahead.md), and no slot moves to it while its clock differs.
By reading, a node whose own clock jumps only after a peer has believed the jump still takes that peer for a witness.

**Cost.** A node that was frozen keeps its jump if all its witnesses restart before it hears one. If that befalls a majority, keys expire late, and `doctor` says so.

**Test.** `go test ./internal/core -run AGroupThatBelievesAJump`, which failed without the fix. Both of the tester's scripts pass.
