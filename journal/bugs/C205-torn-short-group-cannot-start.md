# C205. After a power cut that tears unsynced writes, nothing can start a short group

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A group had three voters of five, or the catalog five of seven, and a power cut tore the last write of most. Every form of `vouch` refused.

**Cause.** So short a list is never unanimous, and a torn log may not be vouched for. Each rule counted on the other way out.

**Fix.** `vouch --accept-loss` vouches for a replica whose only faults are a missing seal and a torn last write, if its group is too short to be unanimous. The status and the refusal of plain `vouch` both say so.
Letting a short list be unanimous would reopen [K9](K9-former-member-rolled-back.md). Letting plain `vouch` do it would hide that a damaged write, which was acknowledged, looks the same.

**Cost.** None. A short group whose disks are empty or old is [M505](M505-a-short-group-ignores-an-accepted-loss.md).

**Test.** `TestATornWriteIsAcceptedInAGroupOfAnySize`. Both forms of the tester's script now end with a leader.
