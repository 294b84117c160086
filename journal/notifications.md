# Keyspace notifications

2027-01-10. Subscribing to `__keyevent@0__:expired` succeeded and stayed silent, so a dispatcher needed 10,908 polls for 200 timers.

| Question | Choice | Rejected |
| --- | --- | --- |
| How events travel | Through [the outbox](ordered-messages.md), which already sends each message once and in order, or closes the subscribers. | A post by the leader after each sweep. It is lost if that leader dies. |
| Where the setting lives | In the cluster file. Each leader copies its own into its entries' headers, in bits that are zero while it is off. So nothing is stored, replicas agree, and no byte changes for those who do not use it. | An entry that sets it in the group's state. That needs a new type of entry and a rule for new and restored groups. The price of our choice is that nodes' files can differ, which `doctor` reports. |
| When a key has expired | When its record goes: to the sweep, or to a write over it. That happens once, in the group that serves the slot. | When a read finds it gone. Reads are not in the log. |
| How events get their names | The keyspace lists what a command changed, and one table names that. | A call in each of a hundred handlers, as in Redis. It would also get `XADD`'s trim and a list's rotation right. |

A sweep used to rest for 250 ms once nothing was due. It does not while expiries are told. In the simulator, on links of 1 ms, 500 expiries were heard 72 ms late at the median and 87 ms at worst.
Most of that is the leader's tick of 30 ms, and the margins that keep a key from expiring early.

The target of a move looks again at an expired key after 10 s, since only the source may remove it. That is now 0.5 s while expiries are told. Much less would let a long move's dead keys keep the target's sweep busy.

Exactly once is checked with no clock. A script arms a timer only if it is not running, and publishes that on the channel of expiries. A subscriber must then hear the two in turn.

The class `n` was built and dropped: Redis calls a key new when `RENAME` or `COPY` replaces it, and nobody had asked for it.

**A wrong guess:** that every dated entry of a sixth-level group has a sixth-level header. A leader that has just restarted proposes before it has read its level, and such an entry told of nothing.
One simulated case in 40 found it. While notifications are on, such a leader now refuses until it knows.
