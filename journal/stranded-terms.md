# A member stranded at a higher term

A follower loses its leader for a moment, wins a pre-vote, raises its term, and is cut off before it gets its votes. The others go back
to the leader. When the follower returns it may not follow a leader of a lower term. Plain Raft deposes that leader, though it has a
majority, which we promise never to do. There are three other ways:

- **Do nothing.** Ignore the higher term.
- **Re-elect the incumbent,** in a term above the stranded one.
- **Rewind.** The leader proves that the stranded term came to nothing, and the member lowers its term. **This is what ships**
  (`guard/trust.go`).

## Measured

`journal/spikes/tradeoffs/run.sh stranded` stages this in the cluster of [local-reads.md](local-reads.md), 100 times for each row, with
1,000 writes a second. The member returns; later two *other* followers die, and it is asked to write. Times are the median (and the
worst) in ms. The gaps include the random wait between writes, so doing nothing shows their floor.

| Links | Design | Elections | Rejoined | Time to rejoin | Longest gap in writes | Served after two more die |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | rewind | 0 | 100 | 18.9 (19.2) | 8.0 (16.2) | 100 |
| | re-elect | 100 | 100 | 27.6 (29.6) | 9.8 (15.8) | 100 |
| | nothing | 0 | 0 | never | 8.0 (16.2) | 0 |
| 10 ms between zones | rewind | 0 | 100 | 46 (46) | 22.0 (24.9) | 100 |
| | re-elect | 100 | 100 | 100 (127) | 48 (58) | 100 |
| | nothing | 0 | 0 | never | 22.0 (24.9) | 0 |
| 30% loss | rewind | 0 | 100 | 25.1 (60) | 7.9 (15.8) | 100 |
| | re-elect | 100 | 100 | 33 (96) | 9.7 (16.4) | 100 |
| | nothing | 0 | 0 | never | 8.0 (15.8) | 0 |

Re-election here is the simplest kind: the leader hands over to itself. The first spike had a more careful one, which kept its lease
meanwhile ([research](research/raft-on-bad-links.md), B1; 200 runs, on a simpler model):

| Design | Leader deposed | Member left behind | Longest gap in writes |
| --- | --- | --- | --- |
| plain Raft | 200 | 0 | 377 (577) |
| nothing | 0 | 200 | 3 |
| re-elect | 0 | 0 | 9 (10) |

None of this was repeated on real processes. The cut must fall within the one sync between raising a term and asking for votes, and the
lab cannot aim that well.

## Why rewinding

Doing nothing leaves a group that looks well and has lost one of its two spare members, until some other cause brings an election.
Re-election is cheap on fast links. But it stops writes for round trips, which grow just when members get stranded, and it lets one flaky
node change a group's term again and again. Rewinding costs one empty entry, and shows in no client's latency. It needs little code of its
own, since the same proof readmits a replica whose disk is in doubt ([restart-trust.md](restart-trust.md)).

Its price is that it breaks a rule of Raft, that a term never falls, and so needs an argument of its own.

## Why it is safe

A term that never falls does two things: it stops a member from voting twice in one term, and from helping an old leader to commit what
a new one, elected with its vote, would lack. Neither matters if every campaign that it voted in is sure to fail.

Leader L of term T sees the standing of member M, at a higher term, with a serial that changes whenever M changes its term or casts a vote. L *then*
appends an entry E. When E commits, L says so and names the serial. M rewinds only if its serial is still the same.

1. **Every campaign that M voted in began before E existed,** or the serial would have changed. Its request named a log that lacks E.
2. **A majority synced E while in term T.** M is not among them: it takes no entries from a lower term.
3. **None of that majority has a live vote in such a campaign.** One that had voted before it took E would have been above T, and could
   not take E unless it had rewound; by induction over rewinds, that campaign was dead already. One that is asked after it took E
   refuses, since the candidate's log is behind its own. (A log could be ahead only by an entry of a term above T. That term's leader had a
   majority that can never return to T, so E would not have committed.)
4. Any two majorities meet, so **none of those campaigns has won, or ever will.** M's votes in them may be forgotten.

Three details keep the argument true:

- **A vote counts only in the campaign that asked for it.** The candidate may rewind too, catch up, and try the same term again with a log
  that would pass. A late vote from its first try must not count (`stranded_dead_vote`).
- **M records its vote in T as given to L,** who has won T, so it cannot vote there again.
- **M never rewinds past a term that it knows had a leader** (`stranded_term_with_leader`). A proof can arrive late, after such an election.

Leases are untouched: M backs nobody until it has rewound. `stranded_live_campaign` and `stranded_stale_proof` stage the other steps, the
random schedules strand candidates on purpose, and the [mutation check](mutation-check.md) removes these rules in turn. The argument is by
hand. It has not been through a model checker, and it treats the members as fixed.
