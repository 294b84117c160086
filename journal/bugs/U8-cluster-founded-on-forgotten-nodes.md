# U8. `init` and `restore` found groups on forgotten nodes

**State:** fixed.

**How it showed.** Two founders had been replaced and forgotten. Given the file that `holdfast nodes` prints, `restore` said "done" on the other three and refused the two that had joined. The new cluster had the forgotten nodes as voters, and served nothing until it was vouched for.
Also, each ordinary join made some nodes log an error about a peer that was not in their cluster file.

**Cause.** The first placement is over all the founders, retired or not, and nothing checked them. A node that joins may call on another before the catalog's news of it gets there.

**Fix.** Both commands refuse a file with a retired founder before they write anything, and say how to mend it. The refusal of an unlisted peer is now a warning, which says that it ends by itself after a join.

**Cost.** A peer that stays unlisted is only a warning in the log too. `doctor` still fails for it.

**Test.** `go test ./internal/node -run 'FoundedOnARetired|MayHaveJustJoined'`.
