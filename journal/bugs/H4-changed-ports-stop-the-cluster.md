# H4. Changing the peer ports stops a running cluster

**State:** fixed.

**How it showed.** After the cluster file gave the nodes other peer ports, all five answered `CLUSTERDOWN`. A changed client address went into the slot map, though nothing listened there.

**Cause.** Nodes sent to the new addresses, and listened on the old.

**Fix.** All three ports move with the file. One that cannot stays where it is, and the log and `doctor` say why. A peer's old address is used until the new one is proved, so the file may reach the nodes at different times.

**Cost.** Packets that wait in the old socket are lost. Peers of `3f89889` do not follow a node that has moved until they get the file.

**Test.** `TestRunningNodesMoveToTheirNewPorts` and `TestNodesThatCannotMoveGoOnServingAndSayWhy` in `server`.

**Review.** Nobody else has tried to break it yet.
