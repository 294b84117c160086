# A fresh reading of the code

A model that had written none of it went through every non-test file of `guard`, `replica`, `host`,
`node`, `link`, `wire`, `cluster`, `server`, `gateway`, `kv`, `resp` and `storage`, and the commands in
`cmd/holdfast`. The aim was to remove what is dead or written twice, and to split what has two jobs,
without changing behaviour or any format. The lab, the simulator, `admin` and the tests were not read.

## Bugs

None was found. These were traced by hand, which is weaker than a test: a lease read against a write that
a follower commits early; a refusal while another copy of the write is open; whether a batch's work limit
is the same on every replica; whether a request too large to decode can reach the log; and recycling a
segment before Pebble has flushed.

## Changed

- **One reader, not three.** `wire`, `link` and `storage` each had a varint reader with a sticky error.
  All now use `wire.Reader`. The one difference: storage now takes a node number above 4,096, which no
  cluster file can give, for malformed. Three ways of naming an entry's position became `replica.PositionOf`.
- **Dead code.** `storage.Found.Blank` only repeated `len(Replicas) == 0`, which its tests now ask
  directly. Nothing called `faultfs.SlowSyncs`. staticcheck had found nothing.
- **Files with two jobs.** Out of them came `guard/handover.go`, `host/disk.go`, `host/held.go`,
  `node/inbox.go`, `node/events.go`, and `gateway/patrol.go`, `commandtable.go` and `values.go`.
  `Voted(candidate, binding)` was two functions, and is now `Voted` and `PreVoted`.
- **Cleverness.** Over a dozen conditions hid an unrelated step, as in `if g.checkTerm(); !g.Writable()`.
  The step now has its own line.
- **Names.** "Wire" meant a package, a packet format and a socket; the last two are now `packet.go` and
  `endpoint`. `Group.Advanced` sat beside the unrelated `Node.Advance`, and is `ExtendCampaign`.
- **Wrong comments.** `ReadMessage` claimed to alias its input, and copies it. `wire` claimed never to
  allocate. The gateway's doc described a writer for each connection, from before the shared senders.

## Left

- `replica/leader.go` holds both proposing and the tracking of followers, in 300 lines.
- `route` is a request's way back in `host` and a shipment's destination in `storage`; `ledger` is sent
  packets in `link` and request IDs in `kv`. Each is private to its package.
- `gateway` repeats two tiny functions of `kv` (`is`, `accepts`). Exporting them would cost as much.
- `link.Mesh.Rejected` is read only by a test. It is the only count of packets that name no known peer,
  so it should become a metric and not be deleted.
- Package `node` has hardly any tests of its own; it is exercised through whole nodes.

## A second reading

Another fresh reader went through what changed after `4494010`, outside the gateway: the bounds on the time, faster
elections, repairs, and storage's buffer. staticcheck and a search for duplicates found nothing, and the reading found no bug.
Traced by hand: whether a hot key or a buffered value can outlive its memory, and whether a lobby can take back what it lets go.

- `guard/election.go` also ordered the candidates. That is now `rank.go`.
- Steps had crept back into conditions, in `link` and `node`. Bare numbers in `link` and `kv`, and the host's reasons to put off
  work, have names.
- Stale words: `host` said that nodes on the way keep no request, which a lobby does. The design had heavy loss count from
  100 ms, not 400. The tour had `turn` read the clock, and knew of no repairs. Four package comments lacked a new job.
- Two gaps in the tests were [closed, and one is open](test-changes.md).

Six cases of the simulator give the same trace, byte for byte, before and after. Left: `replica` walks an entry's watchers in
three places, and the gains in `link/spare.go` and the spans in `guard/gaps.go` are tuned numbers that the journal explains
better than a name would.

## A third reading: where disputes meet the other mechanisms

A reader who wrote none of the changes after `a71f69c` tried to lose data, get a wrong answer, open a false dispute or stop a group, by making two mechanisms meet.
The cases ran on the simulator or on the real store, and not on whole nodes. None lost an acknowledged write through one fault, or gave a wrong answer.

### What did not hold

| Case | What happened | The fix, and the test that fails without it |
| --- | --- | --- |
| The kept copies are damaged, and a rejected one returns | A damaged replica may lead for a moment. The rejected one took that for its cue, and gave up the group's last readable copy | The leader must still have its data. `acd21b9`, script `dispute_damage` |
| A snapshot is offered to a full disk during a dispute, as a leader of level 1 would | The store deleted the disputed copy to make room, before the core could refuse the snapshot. A rejected copy went without being set aside | Such a copy never gives way. `acd21b9`, `TestACopyInDisputeDoesNotGiveWayToASnapshot` |
| A replica leaves its group during a dispute | It was erased after the verdict, or would be at once under a leader of level 1, and no copy stayed aside | It is set aside first. `acd21b9`, `TestACopyThatWasRemovedInADisputeStaysAside`. `f37b62d` also refuses the removal of a voter |
| Most disks fill while a write is on its way, and the leader changes | The new leader's first entry lay behind that write, which the followers refused. The group served no read and expired no key | They take up to 64 KiB of such writes. `4da40a8`, the last stage of `disk_reserve` |

Both tests of the store have a control, in which the dispute is settled and the data does go.

### What held

- A power cut during a dispute, also with an empty voter and a verdict against the leader (`dispute_reboot`).
- A removal just before a dispute, and a learner that joins during one (`dispute_members`).
- A rejected replica whose disk, with its record, is rolled back to before the verdict.
- The only kept copy is wiped or damaged before it leads, or damaged as the order is given. The others keep their data, and where we tried a second order it worked.
- Comparisons every half second, with the raising of the level, among the faults of `TestDamagedData`: no false dispute in 100 cases.

### What remains

- **Keeping one copy leaves one copy.** The rejected replicas give theirs up together. If the kept disk is lost before a snapshot arrives, the group needs `salvage`,
  and the writes since the verdict are lost.
- **A follower that takes no entries counts as down** when every voter is needed. One full disk and a power cut stopped the group, reads included, and deleting keys cannot
  help. So can a new leader that inherits more than 64 KiB. The guarantees now say so.
- **A kept copy on a full disk keeps handing over the lead,** to rejected replicas, which give it back. It took about a dozen elections to settle.
- **A removed replica that never heard of the dispute** is erased once that is settled.

`vouch`, the handshake, foundings and the rule for short lists of voters were only read. We saw no way for them to meet a dispute, and staged none.
