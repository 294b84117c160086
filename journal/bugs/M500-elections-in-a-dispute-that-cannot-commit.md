# M500. In a dispute that cannot commit, elections go on until `keep`

**State:** open.

**Found by** a model tester, on real processes. `9e828116` does the same.

**How it showed.** Most of a disputed group's disks were emptied or went back, and the loss was accepted. The other voters led and resigned in turn, with "entries do not reach". `keep` of a copy that had gone back waited with "it has no leader", and named no way out.

**Cause.** Those voters were behind the log, and no snapshot is sent in a dispute. So nothing could commit, and a leader that commits nothing resigns.
The copy that had gone back lacked acknowledged writes, which only the other side still had. `keep` is right to refuse it, but looked for a leader first, and so gave the wrong reason for most of the time.

**What was tried.** `keep` was made to say first that the copy lacks writes, and to advise another side. A model tester showed that to be worse: without a leader a complete copy has often not heard of the last commit, so the advice could lead to keeping the wrong data. It was undone.
A minority that is behind the log stops no commit since [N214](N214-named-copy-waits-for-a-census.md)'s fix.

**What is left.** The elections go on while a majority is behind. They are how the lead reaches a voter whose archive goes further back, which alone could bring the others up to date, and no voter tells how far its own does.
They cost no write, since none can commit under any leader, and `keep` of a current copy ends them.

**Test.** A case of `TestKeep` demands that no copy is accused while there is no leader. `TestADisputedGroupKeepsItsLeaderWhileMostVotersAreBehindTheLog` in `internal/core` is expected to fail, with 8 elections in 20 s.

**What a user would see.** A group holds an election every few seconds until an operator runs `keep`.

**What it takes, and how often.** Replicas have diverged, and most voters are behind the log, as after an accepted loss. No leader could commit then.
