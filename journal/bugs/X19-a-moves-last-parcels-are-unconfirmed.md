# X19. A leader's wrong value in a move's last parcels reaches all of the target's replicas

**State:** fixed.

**How it showed.** The notes on moving slots admitted it, and a model that audited them listed it. In the simulator, a value that changed in the source's leader up to 8 ms before the release was adopted.

**Cause.** The release waited for one hash that a majority shared. Parcels after that hash were sent on unchecked.

**Fix.** From level 5 every replica takes a hash after each release, and each parcel from then on waits until a majority share it. Its checksum covers all earlier parcels. If they differ, the next leader replaces the whole copy.

**A wrong guess.** At first it only sent the journal again, as at level 4. The test then found a wrong key that was in the faulty leader's journal alone.

**Cost.** The pause of a handover grows by about one round trip within the source. After such a fault, the slots wait for a whole new copy.

**Test.** `go test ./internal/sim -run AWrongValueInTheLastParcels`, which failed without the fix.
