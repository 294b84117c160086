# Restoring one lost group while the others serve

2027-01-08. A design by a model. **Nothing here is built, simulated or reviewed.**

## The problem

A group that has lost most of its disks waits for ever. The only way on is to restore every group into a new cluster. With 120 groups, that
stops 119 healthy ones, and takes from them every write since the backup. Nor can a fresh backup be finished, since one group has no leader.

Loading the file is easy. The hard part is that the old group may not be dead: a disk that was only unmounted can return, with later
terms and later entries than the backup. Two histories of one group must never both serve, and Raft must never merge them.

## Options

| Option | Verdict |
| --- | --- |
| Stop the members, and load the file into their directories under a high term | No. No term is known to be high enough, and a returning majority of the old members would serve beside the new one. |
| Found an empty group, and write the keys back as a client | No. It needs the same fence, shows half-restored data, and loses versions and request IDs. |
| Finish a fresh backup with the lost group's file from an older one, and restore the whole cluster | It saves the others' writes, but not their service. It is small, as `salvage` does nearly this, and should be built first. |
| **The catalog gives the group a new generation** | Proposed. It needs a level, since it changes the catalog's entries and the messages between replicas. |

Births cannot be the fence as they are. They tell two histories apart, but do not say which is the later, and a replica believes its own.

## The proposal

`holdfast restore-group GROUP --from BACKUP --accept-loss` takes these steps. The catalog records each, so the command can be repeated after a crash.

1. **Check.** Verify the file, and that its birth is one that this group has had. Refuse if the group has a leader, or if `vouch` would give it one.
   If a survivor has applied more than the backup, offer its copy first, since that loses less.
2. **Fence.** Commit to the catalog the group's next generation, its new members and the file's SHA-256. Lists of members are then ordered by generation before index.
   A node that learns of a later generation records that durably, stops its replica, and sets the data aside as `keep` does.
3. **Wait until the old generation cannot serve.** So many of its voters must have confirmed the fence that the rest are no quorum, under each list that may be in force,
   and their promises of support must have run out. A machine that cannot confirm must be forgotten first. If it in fact runs, cut off with a
   majority of the old members and with clients, nothing can stop it; so the operator vouches that it is off, and the command says so.
4. **Load.** Send the file to every new member, which checks the SHA-256 against the catalog's and installs it as `restore` does. A member votes only once that is durable.
5. **Serve.** The first leader gives the group a new birth. Its first entry raises the counter of versions past any that the old generation can have issued, so that no old
   `WATCH` or version matches by chance. It also sets a floor for request IDs: one from before the fence that is not on record gets `UNKNOWN`, since it may have been applied in the lost part.

## What it would cost, and what is open

- The group's writes since the backup are lost, and keys in other groups may refer to them. The command must print the backup's time.
- It needs a working catalog. A cluster that has lost that too must be restored whole.
- The catalog's list of a group's members can lag. Step 3 must cover lists that it never heard of, which may need a census of all nodes. That is the step to model in Spin first.
- Gateways must drop what they hold of the old generation: blocked commands, cursors and retries.
- The simulator needs a case in which the old disks return before, during and after each step, with a checker that allows one step back in one group.
