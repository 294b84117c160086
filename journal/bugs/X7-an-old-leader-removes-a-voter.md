# X7. A node of 3f89889 can remove a voter by its weaker rule

**State:** open.

**How it showed.** It was found by reading, and [the page on the catalog](../catalog.md) notes it. It was never staged, since the simulator does not run the older program.

**Cause.** That release removes a voter while fewer members hold the change than later ones require. Nodes still offer links of level 3, so it can be elected. If it missed `finalize`, it stops only when it applies the raise, and may propose a removal first. [K9](K9-former-member-rolled-back.md) describes the loss.

**What was tried.** Nothing was tried.

**Left to try.** End the links of level 3, and let a node offer no link below its directory's level. A cluster of `3f89889` would then upgrade through `9e828116`, or by stopping. That would also close [N204](N204-an-old-programs-keep-overrules.md) and [N205](N205-an-old-spare-answers-wrongly.md).

**Test.** None.
