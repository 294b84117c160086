# X19. A leader's wrong value in a move's last parcels reaches all of the target's replicas

**State:** fixed.

**How it showed.** The notes on moving slots admitted it, and a model that audited them listed it. In the simulator, a value that changed in the source's leader up to 8 ms before the release was adopted.

**Cause.** The release waited for one hash that a majority shared. Parcels after that hash were sent on unchecked.

**Fix.** From level 5 every replica takes a hash after each release, and the last parcel waits until a majority share it. Its checksum covers all earlier parcels. If they differ, the next leader sends the whole journal again, as it already did.

**Cost.** The pause of a handover grows by about one round trip within the source.

**Test.** `go test ./internal/sim -run AWrongValueInTheLastParcels`, which failed without the fix.
