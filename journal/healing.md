# Replacing a dead machine with no operator

Replacing a machine took seven manual steps, and until somebody took them its groups had one voter fewer to lose. [docs/healing.md](../docs/operations.md#spares-and-healing) says what the product does now. This page says why.

## The spare grants itself

The plan was that the catalog would grant spares, count a zone's dead and store holds. The catalog did not exist yet, and asking what healing needed of it showed that it needed nothing.

| Need | The plan | As built |
| --- | --- | --- |
| Two dead nodes never get one spare | A record in the catalog | The spare answers for itself, and the groups' members remember. |
| One dead node gets one spare | The same record | All leaders rank the spares alike, and keep to one that has begun. |
| A witness in the zone | Two nodes that the leader asks | The spare, which calls on the voter for all of `replace_after`. |
| A bounded pace | Not planned | The spare admits four groups. It is the one node that all the copies share. |
| Holds | A record in the catalog | A file on each node. Any voter or spare that knows of a hold objects, so nothing has to agree. |

So healing begins while the catalog has no leader, and the catalog heals by the same code as any group. The price is that the second row is no guarantee: a leader that cannot reach the best
spare before any has begun takes the next. That costs a spare, and no answer.

No step is trusted. Each is an ordinary change of members, with every check that an operator's gets.

## Each rule, and what it gains by itself

Each has a planted defect in `test/mutation/testdata/healing.rules`.

| Rule | Without it |
| --- | --- |
| Every voter in contact, and the spare, must have missed the node. | One-way links replace a live node. |
| The spare's own watch must last `replace_after`, and lapses if nobody asks it. | After a zone's outage, a spare that boots a second before its neighbour takes that neighbour's place. The plan's witnesses had this gap. |
| Several machines, and over a fifth of the zone or of the cluster, are an outage. | A partition replaces the whole minority. The plan said "a fifth of the zone", which in a zone of two is any death. |
| Only machines that were never heard during the watch count for that. | Two deaths a minute apart block each other for ever. |
| Nor do those that a leader saw fall silent `replace_after` apart. | A death in a zone with no spare stops all later healing in a small cluster. |
| A spare and the node whose place it shares count as one. | A spare that died once it voted in the catalog made an "outage" of two, for ever. A test found that as soon as it had a catalog. |
| An outage restarts the wait. | The last machine to return is replaced at once. |
| The members name whom a learner stands in for. | A later leader cannot tell healing's learner from an operator's, and drops the wrong one, or none. |
| They also name the *place*, the first voter of the succession. | The first version lacked this. A spare that died half way left two dead nodes, which took two more spares. |
| A seat in the catalog binds a spare only while that voter is still missed. | A node that returns just after `replace_after` [uses up its zone's spare](bugs/U7-catalog-uses-up-a-spare.md). |
| A node that joins anew clears the record. | `holdfast replace SPARE OLD` is undone as it runs. |

## Options that lost

- **Any empty added node is a spare.** A cluster of the last release may have drained nodes that still run, and an operator may be about to `add` one. So a spare says that it is one.
- **Spreading a dead node's groups over the live ones,** as `drain` does. It needs no spare, but nothing here knows whether their disks have room, and it multiplies each node's peers.
- **A hold that freezes a replacement half way.** The learner would then block an operator's `replace`. Dropping it would throw away a long copy. At most four groups finish instead.
- **Each voter's silence counted from its own start.** One voter in a crash loop would then stop healing for ever.

## The rule of zones

The check is in `cluster.CheckZones`. "No zone may have a majority" is too strict: a cluster of two zones has one by design, and a group of four has one for a moment in every replacement.
"No change may create one" is wrong too, since a group of 3+1+1 loses its majority when it promotes a sixth voter, and could then never finish. So a change is compared with the first
`replicas` voters, which are those from before the moves under way. Two promotions and a removal could then put a majority into that prefix, so the prefix is checked as well. A test searches every sequence.

The simulator's older schedules call `Replicas.Change`, beneath the check, and so still cover every list. Operators and healing call `ChangeWithinZones`.

## One word for running nodes

`vouch` on a stopped node clears the doubt of each replica that the disk lists as lacking only a seal. A running node read that list at its start, so it can do the same, and it knows more: what its witnesses
have said since. It therefore refuses in its first second. The command vouches only in groups that lack a trusted majority and would gain one. `--accept-loss` and `--current-file` still need a stopped node.

## Figures

On real processes that shared two cores, with `replace_after` at 4 s, a spare took the catalog and 120 empty groups in 25 s. That is the pace of the rounds: four groups in three rounds of 300 ms. Groups that hold data are bound
by their copying instead. Under the load of the promise check, two machines were replaced among crashes, and 18,540 answers broke no promise. Neither was timed on a quiet machine. In the simulator, 600 of 600 schedules that strike during a replacement pass.

## Limits

- Two machines of five that die together look exactly like a partition, and wait for an operator. So do two that died apart, if every leader and spare that saw that has restarted.
- A node that is paused, or heard by nobody, for `replace_after` is replaced.
- Holds end by each node's wall clock. A node that missed a release keeps the hold, and `status` shows it.

## The steps in 0.5.0

1. The leader of each affected group asks the other voters, and the zone's spares, whether they hear the silent node. If
   any does, the node is not replaced.
2. A spare joins the node's groups as a learner, four at a time, starting with the catalog. The spare must itself have
   heard nothing from the node for all of `replace_after`, so one that starts later waits that long too.
3. Once the spare has caught up in a group it is promoted. Only then is the dead node removed.

A catalog that has shrunk by one voter removes the dead node just before the promotion. One that has shrunk further
needs an operator. Any other group that is short of voters may wait for `holdfast add`, and `doctor`
then says so.

If the node returns before the promotion, the learner is dropped. It keeps the groups that had not got that far, and
erases its copy of the others. Give it replicas again with `holdfast add`, or its old place with
`holdfast replace n5 n2`. If it is gone for good, retire it. If the spare dies, the
next one takes over after `replace_after`. So it does if the spare's disk stays full or stalled for that long,
or if its snapshots keep failing, as they do on a disk that is too small.

## The states in 0.5.0

`status` says what healing is doing, or why it waits. So does `doctor` once `replace_after` has passed, and `history`
lists each step. The metric `holdfast_silent_voters` has the same states.

| State | Meaning | What to do |
| --- | --- | --- |
| `queued`, `adding`, `copying`, `removing` | The replacement is under way. | Nothing. |
| `returned`, `spare-died`, `spare-stuck` | It is being called off. | Nothing. |
| `too-soon` | `replace_after` has yet to pass. | Start the node, if you can. |
| `still-heard` | Some node hears it, so its links are at fault. | Repair them. |
| `outage` | Several machines went silent together, and they make up over a fifth of the zone or the cluster. They will most likely return. | If they will not, use `holdfast replace`. In a cluster of five, this applies to any two that die together. |
| `no-spare` | The zone has no free spare. | Add one. |
| `unanswered`, `spare-unfit` | The spare is out of reach, or its disk is full or stalled. | Repair it, or add another. |
| `held` | There is a hold. | Release it. |
| `dispute` | The group's replicas differ, and the silent one may be right. | Run `holdfast keep`. |
| `other-change` | An `add`, `replace` or `drain` is part of the way through. | Run it again, if it has stopped. |
| `not-finalized` | The cluster is below level 4. | Run `holdfast finalize`. |
