# Rolling upgrades, and the state hash

## The problem

At `94cc91b` any difference in protocol or format was refused, so an upgrade across one meant a backup and a restore. Worse was the change
that nobody numbered. A replica answered an unknown command with an error and went on, while a newer one ran it. With early commit
either could answer the client, and nothing would ever have noticed.

## Choices

**One number, and not three.** The study proposed a link version, a group level and a directory format, each counted apart. They rise together, once
for each release, so we kept one number and store it in three places. An operator then has one thing to compare, and a developer one thing to raise.

**The link's level is in the handshake.** The study sent it in a message after the handshake, so that the old program could join in. We had one
last break of format to spend, and used it: two bytes in the hello and the welcome. The level is then known before the first message, with
no acknowledgement, resend or state of not knowing, and both ends have authenticated it.

**A command above the group's level is refused when it is applied.** The other design has each request name the level that it needs,
has the leader refuse it before the log, and stops a replica at any unknown command. That is stricter when a developer forgets to set `Since`, but
it lets one client's command stop every replica that has not been upgraded. We did not build it. As built, a level defines its commands exactly, so the refusal is the
same on every program. A forgotten `Since` fails `test/formats`, and is found by the hash if it gets past that.

**A new cluster is founded at the newest level,** or its first user would have to finalize it. The level is part of the *founding*, so founders that run
different releases refuse each other, and cannot start from different data.

**Hashes are taken by the log's clock.**

| When to compare | Why not |
| --- | --- |
| At an entry that the leader proposes for the purpose | It costs a sync on five disks, and needs a timer and a leader. |
| At every 256th index | That is 80 times a second at peak, and once in hours for a quiet group. |
| In every heartbeat | Heartbeats are shared by all groups, and replicas are seldom at the same index. |
| After the first entry of each second of the log's clock | Taken. Every replica picks the same entry without being told. It costs each member four messages of about 15 bytes a second. |

The hash runs over writes, and is no scan of the data, so its cost does not grow with the data. Damage at rest is the scrub's business.

## What if the defence is itself the cause?

This section is history: the vote did delete too much, and [disputes](disputes.md) replaced it.
The hash could delete data, so we asked when it could delete too much.

- A replica gives up its data only if a majority of the *other* voters agree against it. So the replicas that do are a minority at each comparison, and
  a running hash keeps them apart from the rest at every later one. With two of five being rebuilt, no further majority can form against anyone.
- A faulty release makes each upgraded replica diverge, rebuild and diverge again. `holdfast upgrade` therefore stops after the first wave, while the old program
  still has its majority. An operator who overrides that lets the faulty majority win.
- A hash that differed for no reason would rebuild replicas for ever. Every simulator run now fails if any replica gives up its data without a planted
  cause, and the hash is among the bytes that it compares with a replica that applied the log from birth.
- **A copy counts as a second opinion.** In the simulator the leader of five diverged while two voters had lost their data. No majority agreed, until
  those two were rebuilt from the leader; then a replica that was right gave up its data. With three voters, one rebuild would do. This is not fixed.
  Not counting copies would leave a wrong *follower* answering in the same position, and that is the likelier case. The alarm is up in the meantime, and
  `docs/upgrades.md` says to move the lead.

## Results

A release in which `INCR` adds two, with no new level, was found 0.1 s after the first node restarted with it, under a trickle of writes. The promise check's
`upgrade` schedule rolls five nodes up, back and up again on bad links, kills each after its restart, and kills `finalize` and a node at seven points: 21,678 answered attempts, and no
promise broken.

Level 2 does not exist yet. Those tests use a made-up one, built by editing two lines, which adds a command but changes no message or file. The first real change of
a message or a file will be the first test of those rules.
