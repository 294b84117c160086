# M892. A crash during `add-groups` leaves every node unready

**State:** fixed.

**Found by** a model tester, on real processes of 0.4.0.

**How it showed.** All nodes crashed just after the groups were recorded. The data was served, but `/readyz` stayed 503 everywhere, and `doctor` advised `vouch --accept-loss` beside the real cure.

**Cause.** Only the process that a record names may found a replica, so those groups could never get a leader. Readiness and `doctor` counted them as any others.

**Fix.** A group that is not yet open keeps no node unready. `doctor` says only that it is still being added, and to run `add-groups` again.

**Test.** `TestAGroupThatIsStillBeingAddedKeepsNoNodeUnready` in `internal/admin` failed before the fix. The tester's script passed once after it.
