# S955. A light user's write is refused for another user's flood

**State:** never released.

**How it showed.** Beside `bench/shares`' floods `scattered` and `places` from 3,000 connections, up to 37 of 1,500 assignments got `TRYAGAIN overloaded`. It also showed with the clients on a core of their own.

**Cause.** A leader that is behind sheds writes, whoever sent them. Their origin tries again only those that cannot be the cause, as one of a few writes cannot. But it counted the writes of all its users, and so the flood that waited at its gates.

**Fix.** It counts each user's apart.

**Test.** `go test ./internal/core -run TestASuddenFloodGetsNoLightUserRefused`, in which 203 of 600 were refused before.
