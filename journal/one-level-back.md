# Running beside one release, and reading the data of all

## The problem

At `3f89889` one constant, `level.Oldest`, was both the oldest link and the oldest data. It stood at 1, so the program could run beside `a71f69c` and go back to it. That took a second cipher,
handshakes without claims, a second rule for clocks, and three defences against a program that gives up its data when it is outvoted. Raising the constant would have refused old directories and backups.

The tests had the same lean. The simulator founded its clusters at level 1, and so did the fixtures of `kv` and `gateway`. Most tests of `storage` stored values without checksums. No cluster that `init` makes is like that.

## What was chosen

**Two floors.** `OldestLink` is 3, and `OldestStored` is 1 for ever. Every test of a *link's* level against 2 or 3 is gone. Every test of a level in `kv` and `entry` stays, since an old log must replay as it did.

**A leader raises an older group to level 3, and serves nothing before** (`core/oldlevels.go`). The other ways:

| Option | Why not |
| --- | --- |
| Serve at the old level until `finalize` | The old rule for clocks would stay, and so would every "below level 3" in the guarantees. |
| Raise each replica's data as it is opened | Replicas would change level at different entries, and so differ. |
| Begin every term with a raise, unless the level is known | It needs no waiting, but a process does not know its level until it has applied an entry. Every restart would add an entry, for ever. |
| Read the level in `Open`, and give it to the core | A read of every group's data before its damage is dealt with, for one number. |

A leader that has applied nothing takes a *birth* as proof of level 3, so a restart costs no extra round trip. Only a new cluster's first leader waits for its first commit.
The raise needs no `finalize` because any process that has a link knows level 3. It also happens when a cluster of `3f89889` that was never finalized is rolled, and that program runs the result.
A model that had not written the raise read it, and found no way to serve below level 3: only an entry of level 3 gives a birth, and a restore begins without one. It staged levels 1 and 2 with full disks, a damaged or stalled first leader, two empty disks, an unvouched birth and links of level 3. Each group was raised, and served. By its reading, an older group that cannot commit serves no reads either.

**Directories are raised by their groups, not as they are opened.** Raising at once would have been simpler. But an operator who tries to roll straight from `f3c4fdb` gets one node that can talk with nobody,
and must be able to put the old program back. So `storage` still writes nothing that the directory's level does not allow. `TestANodeAmongThoseOfAnOlderReleaseCanGoBack` holds that.

**A masked hash is rewritten in `Open`,** so no read or write of a `Group` knows of masks. A copy that was set aside is opened without that step, and its reader takes the mask off. It had not done so before,
which was harmless, since all replicas of a restore begin with the same hash. `BARRED` needs no reader: the directory has the format of level 2, and a directory may be ahead of its groups.

## What looked like such code, and stays

- The founding at the start of some messages. It is skipped, but `3f89889` reads it.
- `TakesPolls` in a heartbeat, which also says that a node has no lease reads.
- A leader's refusal of an acknowledgement from a member whose update says that it has no data. It was written for older programs, but also drops an acknowledgement that was overtaken by a loss.
- `SkipHolders` in the simulator, and the rule that it tests. An older program may have left such a replica on disk.
- The gateway's handling of a group that keeps no notes of watches. A leader that runs `3f89889` may still serve at level 2.

## The tests' level

With the default at the newest level, every eleventh case of every sweep was run, one test at a time. None failed. The guess had been that the graph, gray and narrow-line sweeps would, since they had never run above level 1.
One staged test of `core` and four of `kv` leant on an old level, and three of `storage` on values without checksums. [test-changes.md](test-changes.md) has each.

One deletion cost a rule its test. A link that has yet to meet its peer now carries a write's time, so nothing in this tree sends a write without one, and that mutant survived.
`3f89889` still does, so `TestALeaderWhoseClocksStoppedShortensNoTTLThatComesUndated` now sends it by hand.

The 5,100 cases that used to be the only ones at level 3 now begin there and are raised. In half of them about half of the nodes have links of level 3 until a fault restarts them.
That tests the choices that this program makes by a link's level. It is not the old code, which only the tests of real processes run.
