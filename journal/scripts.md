# Scripts

Every lock and rate-limit library that we tried needs Lua. [docs/scripts.md](../docs/commands.md#scripts) says what users get. All timings here are rough: they come from two cores of a machine whose load was 40 to 70.

## Every replica runs the script

Redis 7 runs a script on its primary and ships the effects. Here followers answer from their own apply, and a leader that ran ahead of the commit would need a second copy of the state. So the log carries the call.
The price is that a script must give the same reply, writes and *price* everywhere, and that one which exhausts memory would end all five replicas, and again at each replay.

## An unforked gopher-lua, with most of the language taken out of its hands

| Option | Verdict |
| --- | --- |
| gopher-lua as it comes | One sparse index allocates 322 MB in five instructions, a pattern can run for seconds, and `tostring({})` shows an address. |
| A patched copy | It would put 15,000 lines that are not ours, and fail our linters, in the repository. It proved needless. |
| Rewrite the syntax tree, and keep its tables | Its `#` and `next` scan over holes, unmetered. Each table with a string key takes a map of 32. Every read would need a rewrite too, to pay for hashing a long key. |
| **Rewrite the tree, and give it tables of our own** | Chosen. A value of a type that the machine does not know is indexed, measured and called through metamethods, which come to our code. |
| Its parser alone, under an evaluator of our own | Not built. It would likely be faster, and would drop `statements.go` and `closures.go`. But then the interpreter would be ours to get right. Consider it at a new level, if the steps ever show in a profile. |

The machine is left with moves, jumps, calls, closures and arithmetic on numbers. It asks its context for `Done` before each instruction, which is where steps are paid for.
Three kinds of instruction still take more than constant time, and each has its own charge: those that copy a long list of values (we charge by the top of the frame), those that walk the open upvalues, and joined moves (we part them again).

Reading its compiler turned up forms that it would get wrong. The rewriter avoids them, and `kv/testdata/lua/language.lua` has a case for each. We did not run each one on the plain library.

- An assignment writes its target before the rest is worked out: `a, b = b, a`, and a call assigned to a function's last parameter.
- `local f = function` sees itself. `break` leaves an inner block's upvalues open. A jump back to a jump goes astray.
- A generic `for` with one name leaves stale values in its controls. A call after exactly 50 fields overwrites the first ones. Numbers are parsed as Go's, so `'010' + 0` is 8.
- Any error closes *every* upvalue, so after a caught one a function and its closures no longer share their variables. We raise errors ourselves, and close only those of the frames that end.

With that, 40,000 random programs (the full run keeps 6,000) gave the same replies as redis-server 7.0.15 at the first try, as do some 260 cases written by hand. Those found only that errors met inside a library have no position.
Then 15,000 sets of odd arguments for each of ten library calls found three corners of C: `%+.0d` of zero, `%#05x`, and `struct`'s `c0` after a huge number.
The fuzzer ran 1.5 million inputs with no finding. The first generator could loop for ever, which kept redis-server busy for three minutes, until "table overflow". Holdfast refused that program as too much work.

An interpreter is reused only after its registers are wiped, and is dropped if they have grown. Libraries are read-only tables that all runs share. An unlock script takes about 7 µs and 46 allocations, without its commands.

## The same digits everywhere

Go's `math.Exp`, `Log` and `Pow` differ between processors, and so do a NaN's sign and the conversion of a number out of range. Package `portable` works in double-doubles with every product rounded explicitly.
`math/big` would have been shorter, and by estimate 30 times slower. Two tests pin a digest of results and of prices. Both gave the same on amd64, on amd64 with fused instructions (`GOAMD64=v3`), and on arm64 under `qemu-aarch64`.

## Prices

`BenchmarkHostile` runs about 140 hostile scripts. Those that run cost at most 1.5 ns a unit, and 2.5 ns when one overflows the stack within 6 ms. The longest took 77 ms.

Compiling held the surprises:

1. **The parser does not recurse, but its stack takes 260 bytes a symbol.** 256 KiB of `(` allocated 135 MB and took 180 ms. A pass over the tokens now bounds the depth first.
2. **A cache may change no price,** so compiling is paid for on every call, though only once in a batch or a transaction. BullMQ's largest script has 40 KB, costs 4.9 million units and takes 4.9 ms to compile.
3. **At first that price simply earned its own allowance.** Then 100 connections that each sent new 16 KB scripts, of 1,000 functions each, made 10 of an ordinary client's 12 writes fail.
   A permit would not help, since the price is known only after the work. An estimate from the length would be eight times too high for real scripts. So the origin compiles the script and writes its price in the request,
   and the leader counts that as wide work. The same flood then failed none of 251 writes, and the slowest took 58 ms.
4. **That moved the compiling to the connection, where nothing bounded it.** An outside check found answers after 5.1 s with 100 clients that each pipelined three new 15 KB scripts, and after 7.5 s with 1,500 `SCRIPT LOAD`s.
   Our own flood had timed only the ordinary client. A node now has a budget for compiling, and refuses a new script at once when it is spent. The slowest answers then took 2.6 s and 0.8 s. A queue with a deadline would refuse later and no less.
   The test of that showed the flood driving a lock's script out of the cache, and the budget then refusing it. So short scripts have a reserve. A flood of short ones can still use that up.

Floods of endless loops, with or without commands, failed no ordinary write. The slowest took 150 to 220 ms, as it does under a flood of `MSET`s of 2,000 keys.

## The log carries the source

The other design keeps sources in the group's data, and logs only the name. It needs a new key space with eviction, and a resend by the origin when the group lacks a script, in the middle of a batch too.
We chose the source, with a cache at each node, since lock and rate-limit scripts have 100 to 1,700 bytes. **The loser is BullMQ,** whose calls each carry 13 to 40 KB to every replica.
That will hurt on narrow links, and is the reason to build the other design. It was not built, so there are no figures for it.

`EVALSHA` of an unknown script under `ONCE` still goes to the group, because the write may have run through another node. It gets the recorded reply, or else a `NOSCRIPT` that is not recorded.

Three replicas and the client shared two cores, beside one redis-server with `appendfsync always` on the same disk. `redis-benchmark` used 1,000 keys. The ranges are of three alternating runs.

| Call | One connection, median in ms: Holdfast | Redis | 50 connections, calls a second: Holdfast | Redis |
| --- | --- | --- | --- | --- |
| `SET PX`, for scale | 2.9 to 3.0 | 0.4 to 2.3 | 11,300 to 11,700 | 18,700 to 28,900 |
| A lock, taken or released (144 bytes) | 2.5 to 2.6 | 0.4 to 0.5 | 8,600 to 10,000 | 15,300 to 18,300 |
| redis_rate's script (1.7 KB) | 2.7 to 2.9 | 0.4 to 0.6 | 5,500 to 6,400 | 11,200 to 12,500 |
| The lock, padded with one of BullMQ's (26 KB) | 2.5 to 3.8 | 0.4 to 2.4 | 1,900 to 2,600 | 4,900 to 15,900 |

BullMQ 6.9 was tried once by hand, without its blocking calls. Adding, priorities, delays, retries, a flow, a scheduler and completing 1,035 jobs all worked. `addBulk` of 1,000 jobs took 1.2 s, which is
close to where a pipeline starts to be refused. `clean` of all 1,035 in one script was too much work; `clean` and `obliterate` in steps of 300 were not.

## Smaller decisions

- **An error undoes the script,** even one that it returns. Clients here are promised that an error means "not applied".
- **A script's scope is its slot.** Refusing keys that are not declared would break BullMQ and asynq. The scope is encoded as a count of no keys written in two bytes, which level 3 reads as the whole group. So no node needs to know a group's level to send it.
  A flag that enforces declared keys, and so spares the slot's reads their wait, was not built.
- **Only a client's ID is left unused** by an unrecorded reply. An internal ID is used up. The origin used to say `UNKNOWN` if another attempt was open, which [was needless](bugs/P30-empty-pop-in-a-failover.md).
- **Rights are not in the log.** The node turns the script of a user who may not write into `EVAL_RO`, and no script may call what needs any other right.
- **Nothing calls `Machine.SetOwnership` yet.** It and the outcome `wrongGroup` are there for moving slots. The origin's retry after that outcome has no test.
