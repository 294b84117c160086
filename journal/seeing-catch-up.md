# Showing who is behind, and where leads have piled up

`status` showed only a count of entries, and `doctor` counted a voter as present however much it lacked. So an
operator could restart the next node while a group still depended on one that was minutes from done. The options
below were weighed by argument, and only the chosen ones were run.

## What "behind" means

| Option | Why not, or why |
| --- | --- |
| A number of entries, as before: 1,000 for `upgrade` and 5,000 for `doctor` | 999 entries of 1 MiB pass as caught up |
| A number of bytes | A leader may have 16 MiB in flight to a healthy follower. On a line of 2 Mbit/s, that much takes over a minute |
| **It lacks an entry that was committed two seconds ago** | Needs no knowledge of the load or the line. Each node notes its commit indexes once a second |

The old counts remain, since a leader that runs the program of level 1 reports nothing else.

On five real processes, with 3 MiB of writes a second and links of 60 Mbit/s to the returning node, `status` said
33.4 MiB and 7 s, and `doctor`, a few seconds later, 23.3 MiB and 6 s. After a restart of the leader they said 41.5 MiB
and 12 s, then 32.3 MiB and 9 s. No snapshot was sent, and every archive was emptied.

## What "piled up" means

Leaders never move back by themselves, so they are uneven after any restart, and `doctor` has only one severity. A rule
of "so many times the fair share" would complain of every small cluster, and for ever of a layout that `balance` cannot
improve. So `doctor` asks what `balance` would do, and speaks if that would take ten leads, and a quarter of
those that it has, from a zone or a node. With 120 groups, a restart of one node in five is no finding, and that of a zone is.

That showed a gap in `balance`. It moved a lead only to a node with two fewer, so where each machine holds one
replica it never moved any, even if a zone led nothing. It now evens out zones too.
