# Notices of death

## The problem

A leader that was killed froze its groups for about 400 ms, because its followers could not tell death from silence, and silence must outlast a jump in delay (promise 5).
A node outside a group paid 311 ms for a dead *follower*, and its writes to a group with no majority ended as `UNKNOWN`.

## The design

A process's ID, which every handshake already carried, is now the hash of a secret. The node gives the secret to a *watcher*, a child process, which sends it to the other nodes when the kernel says that
the node is dying. So a notice needs no key, cannot be forged, and names one process. No handshake changed.

A peer that gets it does at once what 400 ms of silence would have done: it ends its support epoch and counts the node as silent. It also ends the link's sessions, so that a late heartbeat starts no new support.
Then it passes the notice to every node that it has heard lately. The election is the usual one.

**Why a false notice is safe.** To the guard it is a follower whose clock has leapt 400 ms ahead, and reads trust no clock. The live process shakes hands again, which a dead one cannot, and the same notice is never heeded twice.
A process with `--lease-reads` has no watcher and never lets its secret out, so it fails over in 400 ms as before.

## What was weighed

| Option | Why not |
| --- | --- |
| ICMP, or a closed port | Anyone can forge it, and a firewall sends it for a live process. |
| A pipe that closes | Linux frees memory first. With 1 GB on a busy machine the pipe closed 165 ms after SIGKILL, and a robust futex was released after 0.4 ms (`go test -v ./internal/watcher`). The pipe, confirmed by `getppid`, remains for macOS and for kernels that refuse the futex. |
| The loop's thread holds the futex | Only a lease needs that: the other threads may run for microseconds more. It would pin the loop, for an option that is off. An idle thread holds it. |
| Treat a notice as a restart, and forget the process | After a false notice only one end would have forgotten its stream offsets, and the link would stay broken. |
| Refuse the process for good | A false notice would then cost the node, and not one election. |
| The watcher sends from the node's own port | It would race the restarted node for that port. The cost of not doing so: a firewall that filters on the *source* port drops notices, and the lab's proxy must read a notice to learn whose links it takes. |
| A notice also for leases, with the support waited out | It would only spare requests a dead follower, for one more flag in the heartbeat. |

The watcher is the same program, run again. It holds 2.1 MB of its own and five sleeping threads. It repeats the notice eight times in 127 ms, and exits. It ignores SIGTERM, which systemd sends to what is left of a service.
It is named `hf-watcher`, so that `killall -9 holdfast` spares it. A node that stops in good order ends its watcher, and sends the notice itself.

## Nodes outside a group

Such a node may never have met the dead leader, so it cannot check the notice. And if it retried on the watcher's word, its member might not know yet, and would pass the request to the dead leader again.
So it retries when *that member* passes the notice on.

A silent machine sends no notice, and a write that is sent to it is in doubt for good. So a write first pings a member that has been quiet for 400 ms, and tries the others if that is not answered by the next tick.
That costs a rarely used route one round trip, usually within the zone, and a busy route nothing. Pinging all five at once was simpler, but on 600 nodes most routes are quiet, and each write would have cost a dozen packets between zones.
If nobody answers in 60 ms the write goes anyway, since slow links leave no round trip to spare.

## Figures

The simulator, with links of 0.5 ms and 30 seeds: a write that arrives as the leader is killed is answered after 8.5 ms at the median, and 9.5 ms at worst.

The referee, with five nodes on eight cores of an idle EPYC, on three seeds, with the two builds in turn. Every answer was right, and no request failed.

| Scenario | Figure, ms | `fb9de24` | `3a12241` |
| --- | --- | --- | --- |
| `kill-leader` | longest freeze | 425, 414, 419 | 16, 16, 13 |
| | worst write p99 | 302, 302, 288 | 6.9, 6.4, 7.5 |
| `hard/process-dies` | longest freeze | 436, 430, 424 | 11, 12, 10 |
| | worst write p99 | 423, 396, 389 | 7.9, 6.8, 8.0 |
| `hard/machine-dies`, which sends no notice | longest freeze | 471, 423, 422 | 421, 429, 435 |

Then each node of `21fa0a9` was given a gigabyte of ballast. The freeze was 9, 12 and **142** ms; the last was in a run from which the host withheld 64 s of processor time. With 30% loss between all zones it was 21, 18 and 13 ms.
Without loss the worst write p99 was 43, **55** and **159** ms, against a mark of 50 that is meant for small nodes. The likely cause is that the dead node's own clients see their connections close only once its memory is freed. Only a client that hedges escapes that.

## Wrong guesses, and what was not tried

- The first test of old notices passed with the check of the hash taken out. The watcher's own repeats had reached the restarted node's peers first, and a notice is heeded only once. The mutant showed it.
- "No handshake changed" was true of the format, but recorded packets are bound to the ID that the callee drew, and could no longer be replayed. A link that is held to level 3 therefore still draws its ID as that release did.
- It was not run under systemd, in a container, on macOS or against the OOM killer. The tests send the signals that systemd and the OOM killer would.
