# O1208. No large group can be saved in a store that wants equal parts

**State:** fixed.

**Found by** a tester, which was a model, with a proxy that applies the rule which R2 documents.

**How it showed.** A backup of a group of over 32 MiB failed with `InvalidPart`.

**Cause.** A part ended wherever a write passed 16 MiB, and parts grew after each thousand.

**Fix.** The first 9,000 parts have exactly 16 MiB. [The design](../uploads.md) has the options.

**Cost.** A group's file may have 390 GiB, and not 860. At a store that wants equal parts it may have 140 GiB. No file of that size was tried, nor was R2 itself.

**Test.** `TestEveryPartButTheLastHasOneSize` in `internal/admin/files`.
