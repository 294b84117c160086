# Sick hosts: logs, names, addresses and files

Holdfast was built against bad links, and trusted its own machine. A search of what a host can do to a node found ten faults in `3f89889`,
[H1 to H10](bugs/README.md). Two rules came of them: nothing on the loop waits for a log, a name server or a file, and a peer that moves is found within 2 s.

## The log

| Option | Verdict |
| --- | --- |
| A goroutine at each call that logs from the loop | It was done at two of them, and forgotten at four. Those two are plain calls again. |
| `O_NONBLOCK` on standard error | The flag is shared with whoever else holds the pipe, lines get cut in half, and it does nothing for a file on a stalled disk. |
| A queue of `slog` records | It holds callers' values, so its memory has no bound in bytes. |
| **A bounded queue of bytes under the handler** | Chosen. It also takes libraries' lines and the error with which a failed node exits. |

The newest lines are dropped, since the first ones of an incident name its cause. A panic's trace is still written by the runtime, and waits.

## Following a peer

| Option | Verdict |
| --- | --- |
| Look names up more often, and nothing else | It mends the 27 s, but not the NAT, nor a change of ports that reaches nodes at different times. It is kept as one half. |
| Take the source of the last fresh packet, as WireGuard does | A relay passes sealed packets on unchanged, so its address would be taken for the sender's. A listener could also race a copy from an address of its own. And the lab's proxy sends from a port that reads nothing. |
| Send to both addresses while the link is down | Once it is up, nothing says which of them worked. |
| A new packet for path validation, as in QUIC | It would work only between programs of level 4. |
| **An ordinary sealed packet, sent to the one address** | Chosen. Its acknowledgement is the proof. `3f89889` acknowledges it too, so there is no new format. |

`node/addresses.go` has the rules, and `link/addresses.go` the little that the mesh must tell it. The simulator has no addresses and sends no challenge, so its timing is as it was.

A wrong guess: a peer that gets no heartbeats, and whose host sends from a second address, would be moved there and back on every call. A rule was written against that, and its test passed without it,
since each call acknowledges the end of the last exchange. The rule is gone. Such a peer can move for a moment when they first meet, to an address that works.

A restarted peer has no session, so its hello must be answered at its source. That moves nothing, since a hello may be a recording, and each hello gets one answer at most.

**The first design answered any source, and that was wrong.** The address in the cluster file is also how an operator shuts out a former machine
([C3](bugs/C3-earlier-process-votes.md)), and it keeps most strays of an earlier cluster from being heard ([C6](bugs/C6-two-clusters-one-founding.md)).
After a restore under the old names, a survivor of the old cluster would have taken the place of any node that was not yet up. So a new process is answered only on the listed host,
and at another port only when the listed one has been silent for a second. A hello from any other host makes the node ask the name server at once. The price is that a restart with a new
IP address waits for the name server's cache. A process that is already known may move anywhere.

| Case | `3f89889` | Now |
| --- | --- | --- |
| Three of five restart with new addresses behind their names, on real processes | 27 s with no write | 0.8 s, as with their old addresses |
| A restart behind a stale NAT entry, in virtual time | never (over 200 s on real processes) | 1.05 s |
| A running peer's address changes, in virtual time | never | 171 to 180 ms; up to 298 ms at 30% loss |
| All peer ports change in the file, on real processes that five clients write to | `CLUSTERDOWN` | the slowest write took 155 to 220 ms in eight changes; no error, and no change of leader |

The scripts for the NAT, the names and the ports also pass with one node of five on `3f89889`.

Another wrong guess: the node whose name is 127.0.1.1 would always get `EINVAL`. Where its peers are on the same machine its packets leave, and nobody answers them. So the warning
rests on the two addresses, and not on the error.

**The cost** is one comparison of addresses for each packet. In a profile of a follower under `SET`, the address book and the reading of sources had 2 of 677 samples. Five nodes on two cores of a busy machine
were too noisy to show more: in four runs each, 6,176 to 7,506 writes a second before, and 5,843 to 8,382 after, with three of those four under 6,200. It has yet to be timed on a quiet machine.

## Do the fault tests still cut?

They do. A script that cut a node off by changing its port stopped cutting, so a model that had written none of this read each rig. A node learns an address only from a packet's source, and moves only if the peer answers there.

| Rig | The source that a node sees | Why that leads round no fault |
| --- | --- | --- |
| `internal/lab/proxy` | A lane's sending socket | Nothing reads it, so a challenge or a welcome is lost. |
| The proxy of `test/promises` | The receiver's own public port | What is sent there comes back to the sender, and never reaches the peer. |
| The switch of `bench/referee` | The sender's only address | Each host has one device, and the rules go by the pair of hosts, whatever the port. |

Both proxies hide the nodes' real ports, and `--listen-peer` keeps a node on its own. A search of `test/` found no test that cuts a node off by a wrong address or port. New tests must not: they should use a proxy's block.
A proxy that opened a socket for each flow and passed replies back, as a NAT does, would have to apply the reverse direction's faults to those replies.

One cut was tried, on three real nodes behind the lab's proxy, with `n0` to `n1` blocked. After 8 s, and again 8 s after `n1` was killed and restarted, both ends reported that direction cut, and `n0` sent through `n2`.
No node logged that a peer had moved. The other two rigs, and loss and delay, were only read.

## A node's own ports

They could have waited for a restart that `doctor` asks for. But the slot map gives out the new client address at once, so a second address would have had to be kept for every node.
Listening anew is less to explain. Where it fails, the old port serves, and peers keep to it because the new address never answers their challenge.

## Smaller choices

- **The slot map** could watch spares with heartbeats. That adds links, and changes the simulator's timing. Leaving spares out costs only their share of the clients. It is the first thing to undo once nodes report their health to their zone.
- **The Go client** could sort errors by type, but go-redis dials in the background, so a deadline during a dial and one before a reply are the same error. One argument of the command notices when it is written, which settles the question for every error.
  A node that is avoided for a fixed 2 s would cost one caller a deadline every 2 s, so a `PING` pays instead.
- **An empty directory** could have meant one without Holdfast's own names. A wrong `--data` would then still be filled, and each new name would be a new way to delete something.
- **UTF-16** was to be refused by name. The library call that drops the mark also reads it, and that is what Windows PowerShell writes. Spaces on a password's own line stay part of it, as in `3f89889`, with a warning.
  Of 69 variants of the four files, as editors and people save them, 45 read the same, 23 are refused with a line or a reason, and that one differs.

## A race that the gate found

`port.listen` stored its address again at the first start, while a test read it, and the race detector ended that test in one run of the gate. Only `follow` changes the address now. The test is unchanged.
