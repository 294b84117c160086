# X55. A marked test passes whether or not its bug shows

**State:** fixed.

**How it showed.** On `9e828116`, the marked tests of [L2](L2-gray-leader-sheds-and-stays.md), [L6](L6-gray-links-fill-the-line.md) and [K69](K69-undecided-leader-forgets-copies.md) showed nothing.

**Cause.** `knownbug.Expect` only logged that its bug did not show.

**What was tried.** K69 is fixed, and the other two show again. For L6 that took new cases: 150 and 155 were the two of the first 160 that showed it.

**Fix.** `knownbug.Expect` fails its test if the bug did not show. `knownbug.Allow` is for the few tests on real processes that show theirs by chance. `knownbug.UpTo` gives a symptom a ceiling, above which no mark covers it.

That at once exposed five more idle marks: all those on single cases of the simulator's sweeps. Changes of timing had drawn the cases anew, so each mark would have excused an unrelated failure. They are deleted.

**Test.** `TestWhenAMarkFailsItsTest` in `internal/knownbug`.
