# Planning where slots and hot groups go

2027-01-08. Current. A model wrote this, and no second reader has checked it.

## The problem

On 600 nodes the hottest group took 18 times the median's load. Slots can now move and groups can be added, but somebody must choose which. PD's hot-spot balancer is known to have oscillated, and
promise 5 forbids moving a sound leader unasked. So the planner is a pure function that runs only in a command. [rebalancing.md](../docs/operations.md#rebalancing) has its rules.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What moves when a city is hot? | Its neighbours. They change slowly, so their move ends soon, and the city is never paused for a handover of its own. | The city, to a new group. Its journal grows as fast as it is sent. |
| What stops oscillation? | A gap: nothing moves inside 0.6 to 1.25 of the mean, and what is outside is brought near 1. | An hour's rest for each moved slot. That needs stored times, and only slows an oscillation down. |
| How is a dedicated group known? | It has one slot. The planner leaves every other group at least two. | A mark in the catalog: one more thing to store, and to disagree with the slots. |
| When is it given back? | When the operator says so. | When it has cooled. A plan at night would then undo the day's. |
| Load against size | One weight that adds their shares, and a share for the count of slots, which stands for cities to come. | Two balances in turn, of which each undoes the other. The price is that a group may have 2.5 times the mean of one if it has none of the other. |
| Two hot groups on a machine | A follower leaves, whichever group's it is. A leader moves only if both lead there. | Moving the cooler group's replica always, which would often be its leader. |

Each transfer lowers the sum of the squares of the weights, so planning ends. Only the difference between the first and the last state is carried out, so no slot moves twice.
Slots are taken from the end of a group's, so that 12 groups become 24 by fewer than twenty moves, and `CLUSTER SLOTS` stays short.

## A wrong guess

The first demonstration stored 1.8 million keys just before its load. That made up nine tenths of the five-minute average, so the plan spread the bulk load evenly and passed over the hot city,
which had 93 commands a second by that average and 1,095 at present. The plan did say so in a note. The average is still the default, since the opposite mistake moves slots for a burst.

## The demonstration

`holdfast-lab run grow` takes 15 real nodes from 12 groups to 24 and isolates the hottest city, while 30% of the packets from one zone to both others are lost. It holds only a few megabytes.
**Every run below had two shared cores for all the nodes, the links and the load, and both were full.** So the latencies are mostly those of waiting for a core. It has not been run on a machine that is large enough.

| Requests a second | `--apply` took | Failed | Changes of leader | p99 of the run, ms | Of a typical moment before, during and after |
| --- | --- | --- | --- | --- | --- |
| 1,100, seed 1 | 16.4 s | 0 | 0 | 117 | 66, 105, 57 |
| 1,100, seed 2 | 19.0 s | 0 | 0 | 188 | 72, 112, 76 |
| 1,100, seed 3 | 17.9 s | 0 | 0 | 196 | 72, 122, 96 |
| 3,000, the scenario's own, for 40 s | cut off at 28 s, with 18 of 20 moves done | 0 | 0 | 330 | |
| 3,000, for its 60 s | 41.4 s | **658 of 179,722** | **2** | 3,652 | |

Every history was linearizable, and each finished plan was followed by an empty one. In the last run a moment's p99 had reached a second before the first command. Round trips then grew to 120 to 180 ms, and one node in the lossy zone
handed over two groups for `poor-paths`. That the cores alone caused this is an inference. The lighter runs add `--set 'pace: {rate: 500, surges: [{at: 0s, for: 60s, rate: 600, hot: true}]}'`.

Most of each move's time is its wait of up to 3 s for a quick parcel, which never comes on such a machine.

The runbook's procedure was also run word for word, on nine nodes with 116 MB and no loss. `--apply` was interrupted after 4 s, and finished in 6.7 s when run again. The 23 shared groups ended with 652 to 749 slots each.

## The thresholds of a plan in 0.5.0

| Step | When |
| --- | --- |
| Add groups on the least loaded nodes | `--groups` asks for more than there are. |
| Give a slot its own group | The slot alone takes one group's even share of the load, and at least 400 commands a second. Without `--isolate`, at most half the groups are used this way. |
| Even out the other groups | A group's weight is over 1.25 or under 0.6 times the mean. A group with a full disk is given nothing. |
| Move a leader | Its machine leads two hot groups. Here a group is hot if it has twice the mean load and at least 400 commands a second. |
| Move a follower within its zone | Its machine has voters of two hot groups. Nodes share a machine if they have the same `host`. |

A slot's weight is its share of the load, plus its share of the data, plus half its share of the slots. Load counts for
less below 500 commands a second for each group, and data counts for less below 256 MiB.

A group that has a single slot keeps it to itself even after the slot cools, because load often follows the time of day.
`holdfast remove-group` ends that.
