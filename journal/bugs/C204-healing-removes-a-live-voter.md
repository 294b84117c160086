# C204. Healing removes live voters during a later `replace`

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Healing filled groups that `drain --force` had left short, while a voter was away. The voter returned. During a later `replace` of another node, healing removed that voter or the spare from several groups, and `replace` failed.

**Cause.** A replacement counted as unfinished whenever its group had a stand-in and a voter too many, whoever had added that voter.

**Fix.** Voters are listed in the order of their promotion, so `heal.Unfinished` now asks whether the spare itself lies beyond the full size. Marking the stand-in as done, as the tester suggested, would have changed what an entry does, and would not have helped groups that are in that state already.

**Cost.** If an operator adds and removes other voters between a spare's promotion and the dead voter's removal, healing leaves that removal to the operator, and says `other-change`.

**Test.** `TestHealingRemovesNoLiveVoterFromAGroupThatItOnceFilled`. In the tester's script nobody is removed any more.
