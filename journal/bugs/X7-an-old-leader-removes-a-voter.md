# X7. A node of 3f89889 can remove a voter by its weaker rule

**State:** fixed.

**How it showed.** It was found by reading, and [the page on the catalog](../catalog.md) notes it. It was never staged, since the simulator does not run the older program.

**Cause.** That release removes a voter while fewer members hold the change than later ones require. Nodes still offer links of level 3, so it can be elected. If it missed `finalize`, it stops only when it applies the raise, and may propose a removal first. [K9](K9-former-member-rolled-back.md) describes the loss.

**Fix.** The oldest link is now of level 4, and a node offers none below its directory's level (`link/level.go`). Raising a directory also ends such links at once.
So `3f89889` is never elected beside this program, and a program that missed `finalize` is in no election or census. A removal that `3f89889` made before the upgrade stays as it was made.

**Cost.** A cluster of `3f89889` upgrades through `9e828116`, or by stopping. An old node that missed `finalize` no longer ends by itself: it logs the refusal and refuses every request, and `doctor` names it.

**Test.** `TestANodeAmongThoseOfAnOlderReleaseCanGoBack` and `TestAnOlderNodeGivesNoAnswerAfterFinalize` in `test/operations` show that the real programs get no link, and `TestNoLinkRunsBelowARequiredLevel` in `internal/link` that one ends. The loss itself was never staged.
