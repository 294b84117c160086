# C201. A command that failed lies unseen in the catalog, and a later join carries it out

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** `restore-groups` failed during a link fault, saying that the catalog had no leader. The nodes that it had named as gone returned, and served for 20 s. Then an unrelated node joined, and all five erased the group. A failed `forget` likewise ended a node that had since become a voter.

**Cause.** A write to the catalog that got no answer was taken not to have happened. It was committed later, and nothing read the catalog until the next change.

**Fix.** `core/petition.go` has three rules.

1. A node proposes a revision only within an election timeout of a read that the catalog has answered. A catalog that was out of reach is thus left with nothing to commit, and the command says that nothing was changed.
2. If the fault comes between that read and the write's answer, the command says that the change may yet take effect, and is to be treated as made. A later attempt that changed nothing does not take that back.
3. The catalog's leader looks for a new revision whenever its log grows, and announces it. So a change in doubt is settled as soon as the catalog has a leader, even if its proposer has died.

The third alone, which the tester suggested, would still carry out a command that had reported failure. We also considered writing an empty revision to cancel the one in doubt. It loses the race whenever the first is already in the log, so it would add a rule and settle nothing.

**Cost.** One more read for each change of the register, and one for each entry of the catalog.

**Test.** `TestAProposalThatFailedNeverTakesEffect` and `TestAProposalInDoubtSaysSoAndIsSettledWithoutItsProposer`. In both of the tester's scripts the command still fails, and now has no effect.
