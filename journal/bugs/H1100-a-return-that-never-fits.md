# H1100. One `DEL` across slots leaves its keys lent for good

**State:** fixed. A loan that is stuck already ends at `finalize`.

**Found by** two testers, which were models, on real processes of 0.5.0.

**How it showed.** `DEL` named one key, and 50 strings of 1,000,000 bytes in another slot. It answered 51. Those keys then got `TRYAGAIN` through restarts, moves and restores, and so did
`DBSIZE` and `SCAN`. `restore-tags` failed on such a backup, and `doctor` blamed the home's group, which was healthy.

**Cause.** The Lend and the Return both pay for reading each old value, and the Return pays for its changes too. So in a window of about 1% the Lend fitted the limit on work, and the Return never did.

**Fix.**

- From level 7, a Return extends its meter by the work of each key. It still needs a permit, so heavy ones take turns. That also frees the loans of restored backups, and `restore-tags` settles its private copy at level 7.
- At level 6, a replica gives the client's node an error in place of the reply to a Lend that came within about 1 million units of the limit. The stored loan and reply are as before. The node then voids the deal, and that Return changes nothing and fits.
  This misses a Lend that is answered by a node of 0.5.0, or from its stored reply after a failover. `finalize` frees those.
- The Keeper reports whether the home has answered, and `doctor` then names the lender.

| Option | Objection |
| --- | --- |
| A Return gets a meter of its own, with no permit | 48 MiB would be read in an entry that others wait for, perhaps on the node's loop. |
| The Lend pays for its Return | It frees no loan that is stuck, and needs a level too. |
| At level 6, send the Return in parts | The first part ends the loan, and the rest would be lost. |
| At level 6, name each key twice in the Lend | It halves the limit, and doubles the work of every such `DEL`. |

**Cost.** Before `finalize`, a `DEL`, `UNLINK`, `MSET`, `MSETNX` or `EXISTS` that borrows 47 to 48 MiB from one slot is refused as too much work, where about half of that range used to work.

**Tests.** `TestLoansOfTheHeaviestKeysEnd` in `internal/sim`, `TestRaisingTheLevelFreesALoanWhoseReturnDidNotFit` and `TestTheHeaviestLendThatIsNotRefusedCanBeReturned` in `internal/kv`,
`TestAnExcerptSettlesALoanThatWasStuckAtTheSixthLevel` in `internal/admin/backup`, and `TestAnOldLoanDoesNotBlameAHomeThatHasAnswered` in `internal/admin/doctor`.
Once, on real processes, a loan that 0.5.0 had left stuck was freed by `finalize`, in its own cluster and in a restore into three groups.
