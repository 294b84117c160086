# L202. On a lossy link the kernel drops a working peer's ARP entry, and leaders resign

**State:** fixed.

**Found by** a model tester, on real processes, in 4 of 4 runs.

**How it showed.** With the relay off, one zone down and 30% of all frames lost, leaders resigned after 45 to 96 s. Each time the host had no ARP entry for the peer that it missed.

**Cause.** UDP tells the kernel nothing of whether its packets arrive, so the kernel probes each neighbour about twice a minute. Three lost probes drop the entry, and each lost request after that cuts the link for a second.

**Fix.** Packets to a peer whose direct link has acknowledged one in the last second are sent with `MSG_CONFIRM`, as the tester suggested. Merely hearing from the peer is not enough, since that would keep a wrong entry for ever.

**Cost.** None was seen.

**Test.** `TestTheKernelKeepsTheHardwareAddressOfAPeerThatAnswers` asks the real kernel, and fails without the flag.
The tester's script now runs its 150 s with no lost entry, new term or failed request.
