# L206. In a distant zone, nodes outside a group fail half of their requests

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** One zone's links took 400 ms each way. For groups with two voters there, 254 of 491 requests at the zone's other nodes got `TRYAGAIN`, while the two voters answered all of their own.

**Cause.** The leader was `Late`, so each of the two voters took the other for its best way. The second found that its way led back, and refused. A voter's own requests escaped by trying other ways, but the outsider asked the same member until its deadline.

**Fix.** A route has room for two members. The second therefore sends a request straight to the leader that it follows, however poor that path is (`guard.Group.LastHop`). Any other choice had to be refused, so this also covers three distant voters.
The tester also suggested that an outsider ask the next member after such a refusal. That was left out: in an election it would send requests to the dead leader.

**Cost.** None was seen.

**Test.** `TestAnOutsiderBesideTwoDistantVotersIsServed` in `internal/sim` failed in 4 of 4 cases without the fix. In the tester's script all 242 of those nodes' requests are now answered, within a second.
