# L200. Three dead machines of a subnet stop every group

**State:** fixed.

**Found by** a model tester, on real processes with a network namespace each.

**How it showed.** Three machines of nine lost power. Some 20 s later the living stopped hearing each other. In our rerun of the tester's script, 1,024 of 4,385 requests failed, there were 186 new terms, and at times no group had a leader.
A cut between two zones did the same. It took a node with no privileges, and `net.core.wmem_max = 212992`.

**Cause.** All peers share one socket. Linux keeps a packet in the send buffer while it waits for ARP, up to 212,992 bytes for each address, and the buffer had twice that. The kernel refused 278,000 sends, and the node took that for loss.

**Fix.** `link/socketration.go`. Before the socket sends to an address that has acknowledged nothing for a second, it asks the kernel how much of the buffer is taken. Such addresses share half of it, and each may take only as much as it leaves free.
The first packets to an address may use a further quarter. Peers that answer are not rationed. It covers relayed packets and handshakes too, since it sits below the mesh.

| Other design | Why not |
| --- | --- |
| A second socket for silent peers | It splits the arrivals, and the dead would still starve a living peer that is only idle. |
| A fixed rate for each silent peer | No one rate suits both 3 and 200 dead hosts. It would also slow heartbeats on one-way links, where the buffer is empty. |
| The half alone, with no further quarter | This was tried. In the test's model, 400 dead hosts left no room to call an idle peer. |

**Cost.** Three system calls for each batch to a peer that is silent or idle. While dead hosts hold a quarter of the buffer, a first burst to an idle peer may be cut short and resent, and a peer that returns is tried less often until it is heard.
If hundreds of dead hosts are all called for the first time at once, an idle peer may wait for seconds; peers that answer do not. `doctor` does not report the buffer's size.

**Test.** `TestDeadHostsDoNotFillTheKernelsSendBuffer` uses the real kernel, in a network namespace of its own, and fails without the ration. `TestAnyNumberOfDeadHostsLeaveRoomForTheLiving` models up to 400.
The tester's script now has no refused send, failed request or new term, with dead machines or with the cut.
