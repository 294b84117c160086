# M811. A probe waits for the Return that it holds back

**State:** never released.

**How it showed.** A model that tested real processes moved a slot while six clients contended for a lent key in it. Requests for the slot's other keys waited 1.3 to 2.5 s, and a few got `TRYAGAIN`.

**Cause.** While no group serves a slot, its origin sends only one request, the probe, and holds the others until that has ended. The probe met a loan at the new group. That loan's Return was among the held.

**Fix.** The steps of a deal wait for no probe.

**Left.** If the probe meets a loan whose home has no majority, that node's other requests for the slot wait with it, once, for two seconds at most.

**Test.** `go test ./internal/sim -run TestLoansEndWhileTheirSlotMoves`, in which a read took 2 s before.
