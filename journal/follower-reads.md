# Followers serve a busy group's reads

## The problem

One group stopped at about 113,000 requests a second, with [its leader's loop 85% busy](speed-after-rows-and-turns.md). Four requests in five are reads, and every one was decoded, queued, run and answered there.
A forwarded read also took two round trips, since the leader asks a majority only once the read has reached it.

[An earlier try](local-reads.md) took only a tenth off the leader, because the follower sent it the hash of every key. It also gave a fourfold p99 behind a follower that was a little slow.

## The design

The reads that have gathered at a follower make a *round*. For each round it sends two small messages at once:

- To the leader: *where does your log end?* The leader answers at once, and keeps nothing.
- To the nearest voters that make a majority with those two: the same *poll* that reads on slow links use. With five voters that is one node, often in the same zone.

Once the leader is upheld, and the follower's log holds that last entry, the follower knows all that the leader would have known. It looks at the keys of the entries that it has yet to apply, with the leader's own code,
and each read waits only for those that touch its keys. So a read takes **one** round trip.

| Rule | What would go wrong |
| --- | --- |
| A majority upholds the leader after the read began | A deposed leader and one follower would serve old values. |
| The leader checks the list and the processes that the follower counts by | A replaced process could be counted while its successor votes. |
| The last index, not the commit index | Another follower may have [committed early](early-commit.md) and answered. |
| The log holds that very entry, and keys of replaced entries are forgotten | An old leader's entries would stand in for the new one's. |
| An answer serves only rounds that were asked no later | The end of the log would be older than the read. |
| A read runs no earlier than the dates of the entries that it overtakes | A key that another replica has called expired would return. |
| An entry that holds no requests holds every read, as does a write to the whole group, such as the release of a slot | A slot's old group would answer for it. |
| None in a dispute, and answers pass `deliverIfUpheld` | A copy that is known to differ would answer. |
| `WATCH`, looks, messages and reads of the whole group go to the leader | Notes and messages are only in its memory. An absent key's mark is the group's version, and an old one could abort a transaction for a deletion that had ended before. |

`test/mutation/testdata/follower-reads.rules` removes each. Three are caught only by a test of the rule itself, since we could not stage the race: the second, the first half of the fourth, and the seventh.
`TestSchedulesWithFollowerReads` runs the random schedules with followers that serve however few reads there are, and reads a counter through every node whenever any shows a new value.
The Spin model was not extended. It has no keys or dates, and the rule for a majority is that of polled reads, unchanged.

### When a read goes to the leader after all

No time decides an answer, only who gives it. A follower takes no read while its log lacks a known commit, or its state machine's queue is longer than the round trip that it would save. It passes on a read that it has taken
if the entries do not follow the leader's answer within about a millisecond, if its state machine takes about as long as the way to the leader would, or if the read is cold, costly or finds an expired key. A cold key is fetched all the same, for the next read.

Each read that is passed on sends the next 256 straight to the leader, for a second at most. So under 1% pay twice, whatever is wrong.
