# A follower that recovers

The follower read its world once, and then retried every error for ever. So [a new TLS authority](bugs/O1214-a-new-authority-strands-the-follower.md) and
[renewed credentials](bugs/O1215-renewed-credentials-are-not-read.md) stopped it for good, and it never noticed that [its own files were gone](bugs/O1213-a-remount-ends-a-history.md).

| Option | Verdict |
| --- | --- |
| After a minute with no new point, begin again as at the start. A review of the design proposed this. | A first copy of a large group makes no point for many minutes, and nor does a group without a leader. Each new start would end the copies that are under way, so such a history would never get a time. Not built. |
| Exit, and leave it to the service | The same. And a follower that starts while its volume is away begins a new history under the mount point. Not built. |
| A rule for each error, as the testers proposed | It needs every store's codes. Not built. |
| **Read again whatever has just failed, and check the stored files at each prune** | It needs no timer, keeps the copies and the hold on the log, and serves every long command. Chosen. |

With the testers' scripts, the history went on at the first request after the old key had expired, and at the first connection under the new authority.
After five seconds without the volume, no time was lost.

The check lists names, and reads no file. If the segment that was just saved is missing too, the whole volume is taken to be away, and nothing is copied again.
A group that lacks a file is forgotten, and then begins like one whose log has broken off. So the rules for holes apply unchanged.
