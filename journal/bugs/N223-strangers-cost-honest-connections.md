# N223. A crowd of strangers can get honest clients closed

**State:** partly fixed.

**How it showed.** [G6](G6-full-port-accepts-slowly.md) and [G13](G13-tls-strangers-hold-gigabytes.md) list these as the costs of their fixes.

**Cause.** A node must make room for a newcomer before it can know whether that has a password.

**What was tried.** Making newcomers wait instead was G6, and the first version of G13's fix. It kept honest clients out.

**Fix.** A full node lends a newcomer one of up to 1,024 further places, and closes an idle client only once that newcomer has logged in. If none is idle by then, the place stays lent.

**The second fix.** A model who had not written the argument below found that it covers only the crowd's own address. A crowd that keeps replacing its connections has none old enough to be closed, so the node went on to slow clients of *other* addresses.
It now spares the 1,024 strangers of the quietest addresses. `TestACrowdOfStrangersClosesNoSlowClientOfAQuietAddress` said `1 connections were closed` without that, and passed 30 times on the fake clock. It may cost 30 MiB.

**What is left** is the crowd of over 10,000 TLS connections that have yet to log in. Until its password comes, an honest client that is slow sends just what a stranger can, from the same address.
So a node with bounded memory must close such a client or keep newcomers out, and no fix is possible for that form.

**Cost.** A node may have 1,024 connections more than its limit. If open files set the limit, it borrows a tenth of their reserve, which is at most 512, and a full port then accepts 5,000 strangers a second and not 10,000.

**Test.** `TestAStrangerAtAFullPortClosesNoIdleClient` in `internal/gateway` failed without the fix, with `of 1 clients, a stranger left 0`. It passed 30 times, and 10 under the race detector. No real node was staged. `TestACrowdOfStrangersClosesNoSlowTLSClient` is expected to fail.

**What a user would see.** A node closes TLS clients that take over a second to log in, or a quarter of one in a flood.

**What it takes, and how often.** Someone without a password holds over 10,000 connections open, from the client's address or from a thousand others. Nothing tells a slow client from those, so no fix is possible.
