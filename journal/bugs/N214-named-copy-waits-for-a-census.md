# N214. After `keep` and reboots, one silent node can keep a group stopped

**State:** partly fixed.

**How it showed.** The review of [O43](O43-named-copy-lacks-a-census.md) found it by reading.

**Cause.** The rejected replica takes a snapshot only from the named copy. That copy must lead to send it, and cannot campaign without a census.

The others could prove it, but after reboots a commit needs every voter's answer, and the one that is behind the log can acknowledge nothing.
The same wait stopped any group in a dispute that had a power cut beside one emptied voter, until `keep`. That took no silent node.

**Fix.** A voter that is behind the log, in a dispute or while rejected copies are being rebuilt, is asked for its consent, as one with a full disk is (`replica/consent.go`). The others then commit, and are proven.
The argument for a consent does not depend on why the voter lacks the entry: a majority with data holds it, every side of the dispute does, and the voter stays in doubt until it has caught up. No format changes, and `9e828116` answers the question.

**What is left.** The named copy still needs its census if too few voters take entries for any commit, or if the one that is behind kept its seal, since a trusted voter may not consent.
The wait for the census is deliberate (M1). Sending the snapshot as a follower would avoid it, and was not built, since a snapshot's offer is taken for the word of a leader.

**Test.** Without the fix, `TestANamedCopyRebuildsARejectedOneBesideASilentSpare` failed with `n2 answered ["SET" "x" "1"] with "-CLUSTERDOWN`, and `TestADisputedGroupServesBesideAnEmptiedVoterAfterAPowerCut` with `n1 answered ["GET" "k"] with "-TRYAGAIN`.
Both are deterministic, and passed 30 times, and twice under the race detector. All 2,600 cases of the four sweeps with disputes pass. `TestANamedCopyRebuildsMostOfTheVotersBesideASilentSpare` is expected to fail.

**What a user would see.** A group commits nothing until a silent node returns or is forgotten.

**What it takes, and how often.** Most voters reboot before rejected copies have been rebuilt, and the named copy's census cannot end, as in M1. Most voters need a snapshot, or one that kept its seal does.
