# K110. On the lab's faulty disks, no snapshot arrived under load

**State:** fixed. It was in the test rig, and never in a server.

**How it showed.** `holdfast-lab run soak --duration 180s --nodes 7 --groups 2 --rate 4000`, on two cores. A damaged replica was sent one snapshot after another, and each ended with
"the snapshot is damaged or incomplete: EOF". Later faults then took the group's majority, and the history was undecided.

**Cause.** The writes that are made while a snapshot travels go to a spool, which the sender reads through a second descriptor, with no sync between. `faultfs` keeps unsynced writes in the first descriptor's
memory, so that a power cut can lose them. A real kernel shows them to every reader.

**Fix.** A file that is opened while it is being written sees the held writes through `ReadAt`. They become no more durable, so power cuts lose what they did before.
`TestAReaderSeesWritesThatAreNotYetDurable` checks both. The same scenario then ended `ok`.

**Wrong guess.** The run was a trial of follower reads at every rate, so we first suspected those. The default build did the same.
