# T14. `doctor` calls the links of a healthy cluster full

**State:** fixed in `doctor`. A host that stutters can still send traffic through a relay for four seconds, and the dashboard and the metric `link_full` show that.

**How it showed.** Once, at `9e828116`, in `race_operations`. Before `TestDoctorNamesEachFault/wipe` had injected its fault, and under four seconds after the nodes started, `doctor` said:

    everything sent to n3 is full: packets queue for 38ms; 4 groups are routed through zone b
    everything sent by n2 is full: packets queue for 35ms; 4 groups are routed through zone b
    the link from n3 to n0 (traffic inside zone a) is full: packets queue for 43ms

No line had a limit on its rate, and the load was at most 200 small writes a second.

**Cause.** A link can be reported as full without the proof that the pacer has needed since [L1](L1-line-with-room-taken-for-full.md).

1. Two rounds in a row with over 30 ms of unexplained delay (`dataTarget`) set a path's `fullAt`. On a quiet path that can be two packets.
2. `appendOption` charges the path that queue for four seconds, so its traffic moves to a relay. The first two findings name such relays.
3. `peer.overloaded` reports a link as full if it was left in this way and its peak was over 15 ms. It does not ask `mayBeFull`. `outbound` gives the old peak as its queue.
4. `doctor` discounts one such link as a pause, but believes three of a node's four. A pause at that node delays all four.

The lab's proxy carries every packet, and had the race detector too, beside other clusters. Nothing recorded the host's stalls in that run.
`doctor` reports what it sees in two of three looks, to pass over what is brief. But the looks span 1.4 s, and the mark lasts four seconds.

**Staging.** On five real nodes on a busy machine, five pauses of n3 in a row, 45 ms each, gave "everything sent to n3 is full: packets queue for 42ms" in one of two tries.
Pauses of 80 ms did not, and nor did a delay of 40 ms for 150 ms, or one with jitter. Nor had steps and climbs in the link's simulation. The stutter was then tried 16 times more with the fix, and left no link marked, so it is rare.

It is not [L18](L18-full-buffer-taken-for-a-longer-route.md), which took a real queue for a longer route. L1 is its nearest kin, but needs a cut of the rate, and refuses requests.

**Cost.** A false finding and a failing exit code, which by this reading lapse four seconds after the delay.

**Fix.** If `doctor` finds a link full, it waits until that mark would have lapsed, and looks three times more (`confirmFull`). It reports the first looks if a link is still full, and otherwise the later ones.
That takes six seconds in the place of 1.4, and only in that case. Two stutters, five seconds apart, would still deceive it.

Asking `mayBeFull` in step 3 would cost no time, but would hide a full line that was left before it gave proof, and other senders choose their relays by the same mark. It was not built.
Always reporting the later looks was built first. `TestDoctorTellsAFullLineFromALossyOne` then judged its line after ten seconds and not five, and failed in three of six runs on a starved machine.
In two of those the line of 2 Mbit/s was being offered 3.4 and 5.1, much of it resent.

**Test.** `TestALinkIsFullOnlyIfItOutlastsAStutter`, in virtual time. `TestDoctorNamesEachFault` is unchanged.
