# T500. The test of `rebalance` planned under a load that had only just begun

**State:** fixed. The test was wrong, and the product is unchanged.

**Found by** CI, once.

**How it showed.** `TestRebalanceGivesTwoHotCitiesGroupsAndMachinesOfTheirOwn` saw a plan with moves of a lead and of replicas. `rebalance --apply` then ended well without them:
`the hot groups are on [n0 n1 n2] and [n1 n2 n0], and 0 leaders have changed`.

**A wrong guess** was that `--apply` had dropped steps of its plan. It measures again, as the manual says, and its own plan had no such steps.

**Cause.** The test took the first plan that it liked, a third of a second after its loads began. Each node brings its averages up to date once a second, and only n0 had done so:
the plan in CI's output gives group 1 no load at all, and each hot slot 37% of the whole. A moment later the other nodes had counted their share of the background load, which had begun earlier than the hot one.
A slot gets its own group at a seventh of the load, but groups are kept apart only at two sevenths, and the hot slots were now between the two.

**Staged** on real processes, by starting the background load two seconds before the hot one, and applying the first plan that isolates both slots. When `--apply` measured within the same second, each slot had 873 or 871 of 3,131 commands a second.
Its printed plan had no move of a member, and the test failed with CI's very lines. When a second had ended in between, it passed.

**Fix.** The hot load begins first, and both run for as long as the averages look back before anything is planned. Each hot slot then has about 41% of the load, and it would have 29% only if its reader ran at a third of its pace while the others kept theirs.
The test now also demands that `--apply` itself prints those steps, and it logs what that said. It asks for the next plan while the load is still the same, where it used to stop the background load first.

**Repeated** 30 times without the race detector, on two cores, most of them beside other clusters. It ran once with the detector, in `race_operations`. It never failed.
