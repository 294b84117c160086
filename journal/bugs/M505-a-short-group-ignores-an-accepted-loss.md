# M505. A short group never serves again after the accepted loss that `doctor` asks for

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it, and [C205](C205-torn-short-group-cannot-start.md) had admitted one form.

**How it showed.** `drain --force` had left three voters of five, and two came back with empty or old disks. `vouch --accept-loss` succeeded on both, and the group never had a leader, though the third voter ran with every write.

**Cause.** An accepted loss works through the quorum of all the voters, and so short a list could never make one.

**Fix.** That rule is there because a whole majority of a short list may have forgotten a change of members ([K9](K9-former-member-rolled-back.md)). It is now lifted if some voter's loss has been accepted, and every majority holds a voter that is trusted or whose loss was accepted (`lossCoversList`).
Such a change is then either remembered, or part of what the operator gave up. The election still needs every voter, the longest log and a census. The catalog's old replicas now say that their loss was accepted, as its empty ones did.
Trusting those disks instead would let two of them elect an old log beside the complete one.

**Cost.** None. Nothing changes without the operator's word, and no format does. A voter that runs `9e828116` does not pass that word on.

**Test.** `TestAShortGroupGoesOnOnceTheLossOfMostOfItsDisksIsAccepted` failed without the fix with `a read got "-TRYAGAIN`, and "the catalog has a leader: false". `TestAShortListIsUnanimousOnlyIfAnAcceptedLossCoversEveryMajority` has the rule's bounds.
Both passed 30 times, and twice under the race detector. The simulator has no accepted loss of an old disk. The tester's script passes with empty and with old disks, and the catalog then takes a new voter. The model was not changed, and no second reader has seen the rule.
