# Planned reboots

## The problem

Patching 600 machines one at a time takes two days. And one reboot while a zone of two voters is down stops groups until an operator vouches ([X38](bugs/X38-waits-after-reboots.md)).

## Waves: built

`upgrade` already chose waves of nodes that share no group, from the versions that they run. A restart changes no version, so the command needs another way to know who is left.

| Option | Verdict |
| --- | --- |
| The operator lists the nodes that are done | It is easy to get wrong with 600 names, and the command would stop being safe to run again from anywhere. |
| Nodes report the date of their start | It trusts 600 wall clocks. |
| Nodes report the kernel's boot ID | It needs a first survey to be kept, and misses a plain restart. |
| **Nodes report their uptime, and the operator gives the time at which the work began** | Only the operator's clock is read, and nothing is kept. |

A node that merely crashed meanwhile counts as done, which the runbook says. `TestEveryMachineRebootsInWaves` cuts the power of each wave on real processes. No tester has tried it, and it has not run on a large cluster.

## A seal that is left with peers: not built

The idea is that a node which stops in good order writes a random token on its disk, and leaves it in its peers' memory. At its next start it presents the token, which they then forget, and it is trusted at once.
We have only argued about it. It has no model, and so is neither shown safe nor refuted.

- **Any two of the four other voters will not do.** An image that was taken after the stop could redeem the token a second time, with the other two.
- **Three of the four would,** but a zone that is down leaves only two, and that is the case that matters.
- **So the disk must name the peers, and all of those must answer.** A peer that has restarted has forgotten the token, which only costs the usual wait.
- **One named peer is too few.** The node may start without reaching it, be proven through the log, acknowledge writes, and then be put back to the image, whose token is still good.
- **Two named voters of each group seem enough,** if each drops the token on meeting any other process of that node. A proof needs [three of the four as witnesses](bugs/C3-earlier-process-votes.md), so one of the two has met it.

A process that was vouched for has no witnesses, and a change of members can replace both named voters. The model must cover those two before anything is built.
