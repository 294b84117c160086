# M502. `drain` and `add` put a group's voters on one host

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it.

**How it showed.** Both commands succeeded, and left two voters of a group on one host although another node was free. With one zone and three replicas, that machine then held a majority.

**Cause.** Founding, `add-groups`, healing and `rebalance` allowed for hosts and racks. These two, and the choice of an heir in the catalog, went by zones and load alone.

**Fix.** `drain` and the catalog prefer the node that shares fewest hosts and racks with the voters that stay. `add` makes no exchange after which a group shares more than before, unless that move has begun.

**Cost.** A node that is added on a crowded host may get less than an even share. Groups that the earlier commands crowded stay so until one of those voters is drained or replaced.

**Test.** Without the fix, `TestDrainAndAddKeepAGroupsVotersOnDifferentHosts` failed with "the voters [n10 n2 n11 n0 n6] of group 14 share a host", and `TestTheCatalogsHeirSharesNoHostWithItsOtherVoters` with `the heir is "n3"`.
Both passed 30 times, and 3 under the race detector. The tester's script passes for both commands.
