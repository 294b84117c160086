# M406. A group that went back gives away a slot that another group has

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A group went back to before it gave a slot away, and waited for the silent owner's claims. It still moved that slot to a third group, which answered with the old value. A mend then deleted the true owner's newer data, or writes that the third had acknowledged.
It took an operator's `move-slots`, or a move that was open in the old image. That second form came with the fix of [X33](X33-changes-wait-for-a-dead-party.md), since the target of an aborted move may now keep its copy while the slot goes elsewhere.

**Cause.** The wait of [M32](M32-a-group-forgets-a-move.md) held back clients' requests, and let every step of a move through. Nor did a move look at the claims that the wait had gathered.

**Fix.** The leader takes no step that begins a move or releases slots while it waits. Afterwards it refuses those for any slot of which its node knows a later move than its data does, and an open move aborts.

**Cost.** A move also waits through the pause of up to three seconds that follows its leader's restart.

**Test.** `TestAGroupThatWentBackGivesAwayNoSlotThatAnotherHas` in `test/operations` failed without the fix with "while the slot's owner is away, the key is "old"". It needs `HOLDFAST_FULL=1`. The tester's script no longer shows either form.
