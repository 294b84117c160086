# H1406. Commands across slots escape fair shares

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** One user sent `MSET`s of two slots on 1,500 connections. A light user's median was 105 to 175 ms. With 16 slots it was 1.5 s, and a tenth of its requests were refused. Beside a flood within single slots it was 15 ms.

**Cause,** by reading. Only the Lends wait at the user's gate. A Run has a user, but passes every gate (`passesGates` in `core/loans.go`). Returns, Cancels and Forgets have no user at all. Those are most of the work.

**What to try.** Hold a user's share for the whole command, with the weight of all its steps. That is also the likely fix of [H1405](H1405-commands-across-slots-collapse.md). Nothing was tried.

**Test.** `TestTheStepsThatEndACommandCountForItsUser` in `internal/loan` is expected to fail. The simulator has no model of processor time, so no test shows the delay itself.
