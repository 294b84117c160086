# Bugs, and how each was found

## Found by reading the guard, the replica and the host

Each of the first four was then staged as a script, which failed before the fix.

- **A fence built from old news lost an acknowledged write.** A replica acknowledged an entry, came
  back with an old disk, and heard from every voter while only the leader had the entry, unsynced. The
  leader then committed it on the old acknowledgement and two new ones, and crashed. The replica took
  the restarted leader's shorter log as its fence, and helped elect it. It took one bad disk and one
  crash. Now any member's restart makes a suspect replica hear everyone afresh
  (`guard/testdata/scripts/trust_fence_after_restart`).
- **A leader that inherited its own removal could panic.** An acknowledgement committed the removal
  between the check that it leads and its next proposal. It now takes no write until an inherited
  change is applied (`members_inherited_removal`).
- **Starting to install a snapshot could write a commit index of zero.** After a crash the replica was
  two changes of members behind its own log, where majorities need not overlap (`snapshot_keeps_commit`).
- **A vote that waited for a slow disk went to the candidate's next life**, which numbers its campaigns
  afresh and might have counted it (`durable_earlier_life`).
- **A leader could walk its list of followers while a removal shortened it**, and meet a nil. Not staged.
- **A leader that handed over did not answer its last entries**, so a node outside the group waited
  300 ms and sent them again (`host/testdata/scripts/route_handover`).

Two more were scripts whose time limits the code missed. A follower that heard its leader again waited
for its next beat before backing it (`election_abandoned`). After a cut healed, a lost note was sent
again only after a second (`stranded_term_with_leader`).

A script of the host found one more. After a removal the followers heard of its commit only at the
next beat, and wrote that down only with the next entry. If the leader died meanwhile, or an idle group
restarted, three of the five new voters waited for ever for four of the old six. That news is now sent
and saved at once (`replica/testdata/scripts/members_restart`). A leader that dies within one network
delay of the commit still leaves the old majority in force.
