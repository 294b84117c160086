# The archive

## The problem

A leader could serve a follower only from the log in its memory, and a node's 64 MiB were split evenly among its groups.
A follower of a busy group needed a whole snapshot after 2 s away. The referee's `recovery/short-log` shows it.

## Options

| Option | For | Against |
| --- | --- | --- |
| More memory | No new files | Ten minutes at 5 MiB a second are 3 GB on every node |
| Keep old segments of the shared log | No second write | A segment mixes all groups, so serving one means reading all, or keeping an index of every entry. One absent member pins every group's bytes, and segments can no longer be reused |
| Files for each group, written only while a member lacks entries | Reads are in order. A healthy cluster writes nothing. The log's format stays as it is | During an absence each entry is written twice |

Only the third was built. The other two were judged on paper, so there are no figures for them.

Nothing depends on the archive, which is why it needs no sync and no new level of format. Whatever it loses costs a snapshot.
Followers archive too, since the member that returns may find another leader. They learn what all members hold from a field of the append
that Raft does not use, and that the program of level 1 ignores.

One setting, `--archive-size`, bounds it for the node. The memory for logs is shared in the same spirit: only the largest logs are cut.

## Wrong guesses

- **Archive when memory is short.** Entries then reached the archive in bursts, and a sync on a slow disk waited behind them.
  Writing once a second did the same. Now the archive is written at each tick, at one and a half times the pace of the log, and not while a sync is late.
- **That pace needs no memory.** When a load ended, the archive crawled, and a restart lost its end. [The review](catch-up-review.md) found that.
- **A follower's commit index is a safe place to go back to.** It is safe, but it lies just before the archive begins, so it cost a snapshot.

## What is left

A node that restarts within about two seconds of a write may have dropped that entry from its log before archiving it. If it then leads,
the absent member gets a snapshot. This was seen in the simulator only.
