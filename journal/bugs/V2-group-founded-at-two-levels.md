# V2. A group that is added during an upgrade is founded at two levels

**State:** never released.

**How it showed.** A model that read `9e828116` raised `level.Newest` alone, and ran `add-groups` in a mixed cluster. The new group's founders made different data, and the new program's directories could no longer go back.
`finalize` also left the catalog at level 4.

**Cause.** Each founder wrote its own program's newest level into the group's first data, and raised its directory to it. That was right only while one level could add groups.
`finalize` went through the groups of keys, since it had always founded the catalog itself. The census took a cluster for one with a catalog only if `init` had run at exactly level 4.

**Fix.** A running node founds every group, and a late catalog, at level 4. `add-groups` raises new groups to the catalog's level by their logs, before they may take slots. `finalize` and `upgrade` include the catalog.
The census asks for level 4 or later.

A leader could have raised its new group to its directory's level by itself. But after an interrupted `finalize` that group would be above the others, and could give them no slot.

**Cost.** `add-groups` takes one more entry in each group.

**Test.** `TestAnAddedGroupHasTheLevelOfItsCluster` in `test/operations` adds groups beside the real release, goes back, finalizes, and adds more.
