# A5. A node that has heard no majority for 33 minutes refuses plain writes

**State:** fixed.

**How it showed.** Every plain write through one node got `TRYAGAIN the write was dated over a minute from its group's clock`, though all clocks were right and the key's group was
healthy. It took 33 minutes in which another group of that node had no majority, or in which the node reached only one follower with the relay off.

**Cause.** An origin dated its internal IDs by a replica's earliest bound on the time. With no majority to hear, that bound falls behind by the 3% that is allowed for drift.

**Fix.** IDs are dated without that allowance (`e88128d`). Using the node's own wall clock between the bounds was tried first, and failed the script `clock_life`.

A node that holds no replica has only its wall clock, and got the same refusal if that was over a minute wrong. Now the first member that such a write reaches
checks its date, and sends it back with the group's time if it is over 45 s out (`62fb18e`). The origin corrects its dates for that group. It gives the write a
new ID only if no attempt under the old one may take effect.

**Cost.** A new message, on links of level 3. After its clock has jumped, such a node's first writes to each group take a round trip and a heartbeat longer.

**Test.** `go test ./internal/core -run 'OnWriting|WithoutAReplicaWrites|DatedAnew'`. The first two were seen to fail with `e88128d` reverted, the third showed the
rest of the bug before `62fb18e`, and the last fails if a write that is under way gets a new ID. The reproduction on real processes takes 35 minutes, and was not run again.

**Review, by models.** A review found `e88128d` sound, since the estimate only dates an ID. A second reader followed every way in which `62fb18e` could give a new ID to a write that may still
apply, and found none. With the check of the date taken out, the third test failed.
