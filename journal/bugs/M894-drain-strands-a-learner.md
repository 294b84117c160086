# M894. `drain` reports success, and strands a learner in the catalog

**State:** fixed.

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** The drained node's heir in the catalog crashed for a second. The catalog kept it as a learner, however often `drain` or `add` was repeated.

**Cause.** A silent heir was passed over, and never removed.

**Fix.** It is removed before another is chosen.

**Test.** `TestAnHeirThatFallsSilentIsNotLeftInTheCatalog` in `internal/admin/operate` failed before the fix. The tester's script passed once after it.
