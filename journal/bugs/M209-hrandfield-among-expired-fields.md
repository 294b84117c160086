# M209. `HRANDFIELD` is refused on a large hash with any expired field

**State:** fixed.

**How it showed.** A model tester let 20 of 60,000 fields expire each second. Of 40 calls, 36 got `ERR ... too much work`.

**Cause.** The command drew by rank only if no field had expired, and otherwise copied the whole hash.

**Fix.** From level 5 it draws by rank, and draws again for an expired field, unless it is asked for a sixteenth of the live ones or more.

**Cost.** A hash in which nearly all fields have expired takes many draws, and may be refused until the sweep has freed them.

**Test.** `go test ./internal/kv -run AFieldIsDrawn`, which shows the refusal at level 4. The tester's script passes.
