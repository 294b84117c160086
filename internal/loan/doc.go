// Package loan runs commands whose keys are in several slots.
//
// The slot of a command's first key is its home, and each other slot is a lender. A deal is one try at the
// command. Each of its steps is a logged write that goes by slot, and [kv.Deal] makes them:
//
//  1. Lend has a lender store a loan, and answer with copies of its keys. Nothing may read or change those until the loan ends.
//  2. Run has the home run the command on its own keys and the copies. It stores the copies that changed, as
//     the deal's outcome. This one entry is the commit, and holds the client's request ID too.
//  3. Return has a lender take the changed copies and end the loan. A deal with no outcome is void, and changes nothing.
//  4. Forget deletes an outcome, once each lender that it changes has answered Return.
//  5. Cancel asks the home for the outcome. If there is none, the home will refuse the deal's Run.
//
// A [Borrower] sends the first four from the client's node. A [Keeper] at each group's leader holds the requests
// that need lent keys. Every replica's Keeper sends the last three for a loan or an outcome that is overdue, so nothing depends on the Borrower's survival.
// If a Lend or a Run fails for good, the Borrower has the home record that error under the client's ID.
//
// Only the home's log orders Run and Cancel, so a deal has one fate. A loan ends only on the home's word, or on that of a Borrower which
// knows that no Run can be logged. Run therefore sees present values, and whoever comes later sees its writes: each command takes effect
// at its Run, which is strict serializability. Clocks only decide when to ask the home, and which of two deals gives way.
//
// A read first tries to do without all this: see [kv.Peek].
//
// A deal's age is the date of its command's first try. A request that waits for a younger deal has that cancelled, and no Lend
// passes an older request for its keys. So lasting waits lead only to older requests: there is no deadlock, and the oldest finishes.
// While a home has no majority, the keys that are lent to it stay so. See journal/loans.md and test/model/loans.
//
// # The rest of the protocol
//
// The steps are made in kv/deal.go and applied in kv/loans.go. Copies of keys and their TTLs are in kv/keyspace/loans.go.
// core/loans.go is this package's host. Code elsewhere must keep these rules, and a change to any of it may break one:
//
//   - Nothing sees a lent key. View.Load notes the loan (kv/keyspace/record.go), execution.run then undoes the request, and a batch
//     ends before it (kv/batch.go). FLUSHALL waits for every loan (kv/keys.go). SCAN and DBSIZE follow kv/listing.go,
//     with kv/keyspace/page.go, apply/executor.go and readThroughLog in core/reads.go.
//   - Only the lender's clock judges a lent key. The home lets no copy expire (kv/keyspace/record.go), and takes no field with a TTL
//     (kv/hash_expiring.go, kv/lentfields.go). The sweep leaves the key alone (kv/keyspace/expiry.go).
//   - A request that waits is answered once. The leader gives it to the Keeper in core/costly.go and core/group.go, and takes
//     all back when its term ends (core/leader.go). A follower passes it on (core/reads.go), and a dispute holds it (core/dispute.go).
//   - No limit stops the end of a loan. Each asks kv.Request.FinishesAdmittedWork: core/origin.go, core/attempts.go and core/shedding.go at
//     the origin, and core/leader.go, core/slow.go and core/disk.go at the leader. So a full disk judges the Lend and the Run by the
//     client's command (kv/growth.go). No step waits for the probe of a slot that moves (core/rerouting.go).
//   - A read waits for each step that may change its keys. kv/scope.go gives the command its home and keys, and kv/checks.go asserts them.
//   - A connection's order holds in each of a command's slots: gateway/session/spanning.go, and followers.go and outbox.go beside it.
//   - Loans and outcomes stay with their slots. They move and are restored by kv/keyspace/journal.go, export.go and import.go. The machine
//     lists them afresh when it opens (kv/machine.go), and when its slots change (kv/movesteps.go).
//   - No backup tears a command. A history is cut by kv/follows.go. The tools that restore only some slots settle their loans
//     (admin/backup/excerpt.go and settled.go, kv/savedloans.go).
//   - A Return names its notifications in kv/events.go. An operator sees old loans through admin/doctor/loans.go and admin/metrics.go.
//
// It has no I/O, clock or goroutine. It imports kv, entry, resp and cluster.
package loan
