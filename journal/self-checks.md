# Checks that run for every request

## The problem

Testers found a stale read, a split of the replicas and keys that stayed lent in 0.5.0. For the first two, the repository had a test that compared just the right things, and fed it 14 fixed requests or never looked at a scope.
The state machine had no assertion at all, so the millions of requests in other tests and simulated runs proved nothing about these rules.

## The design

`internal/kv/checks.go` has three checks, which run while `invariant.Costly` is set.

| Rule | Where it is checked | What we saw it catch |
| --- | --- | --- |
| A request loads only keys of its scope | `View.Load` | With the fix of the stale read after `EXEC` reverted, the unchanged `TestDealsAgreeWithOneSlot` stopped: `"loanrun" touches the key "{b}"`. |
| An undo, a miss, a postponement or a read leaves the hash and the draft as they were | `savepoint.undo`, and the end of each request | With the fix of [K1050](bugs/K1050-an-undone-pipeline-splits-replicas.md) removed, it stopped at the miss. |
| From level 7, no step that ends a loan fails | The end of each request | Before the fix of H1100, real nodes that were built with `-tags checks` stopped at the `DEL` of 50 large strings. |

The harness of `internal/kv` also makes one write in four miss at one of its first eight reads, so that the second rule is fed by every kind of command.

Only a write may look outside its scope, and only at the keys of noted watches, or at the guard that an old level takes for a key. It changes none of those.

## How they are switched on

| Option | Verdict |
| --- | --- |
| A build tag alone | A plain `go test` would run no check, and that is what people type. |
| The race detector's tag alone, as in Pebble | Most simulated cases never run under it. |
| `testing.Testing()`, or either tag | Chosen. The release tests one variable a few times for each request. Benchmarks switch the checks off, or they would time them. |

Real processes that tests build have the checks only under `-race`.

## Wrong guesses

The first version handed a pointer into the savepoint to the hash. That moved the savepoint to the heap in the release too, as the compiler's report showed, and would have cost an allocation for each request.
