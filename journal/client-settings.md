# Settings for stock clients

## The problem

The manual's table of settings came from the clients' source and from trials against a stand-in. Two of its rows had
never met a real cluster, and its first advice for node-redis closed an idle client for good. A table of option names
also could not be pasted, or checked.

## What was done

[The page](../docs/clients.md#settings-for-each-client) now gives code, and a test fails unless every line of it is in
the programs that `TestAdvisedSettings` runs. That test connects six libraries, each in plain and cluster mode, to six
real nodes. It leaves them idle for 8 s, kills or freezes their first node, and brings it back. Every write is an `INCR`
under `ONCE`, and each count is checked.

These are the seconds until a cluster client had written 24 keys without that node, in three runs on one core:

| Library | Killed | Frozen |
| --- | --- | --- |
| go-redis 9.24.1 | 1.0, 1.0, 0.5 | 12.2, 12.2, 12.3 |
| rueidis 1.0.80 | 0.3, 1.1, 1.0 | 7.2, 3.7, 3.6 |
| valkey-go 1.0.81 | 1.0, 1.1, 0.3 | 3.7, 3.7, 7.2 |
| redis-py 7.4.0 | 0.1, 0.7, 0.1 | 3.7, 3.7, 3.6 |
| ioredis 6.2.0 | 0.2, 0.8, 0.1 | 3.7, 3.7, 3.3 |
| node-redis 6.4.0 | 0.3, 0.9, 0.3 | 7.7, 7.7, 7.6 |

Each library's options were tried together, and not one by one. Why go-redis takes three timeouts to leave a frozen node
was not traced.

## What failed

- **redis-py 4.3.4's cluster client did not leave a killed node in 30 s.** Each refresh of its map failed inside the
  library, while it copied its options for a new connection. The page says not to use it. The test runs that client only
  from version 5, so with Debian's package it covers only the plain one; give `-python` for a newer one.
- **A busy node-redis client does not time out.** `socketTimeout` counts inactivity, and each write restarts it. With
  one `GET` every 100 ms through a proxy that had stopped forwarding, the first was still waiting after 15 s. The test
  has one request in flight and does not show this. The page tells applications to add a deadline of their own.
- **`WATCH` is still lost by two clients,** even with these settings. A key was watched, the connection was broken, and
  another client changed the key. ioredis's plain client and redis-py 7.4's cluster client then ran the transaction. The
  plain clients of node-redis and redis-py raised an error. Each was tried once, by a script that is not in the suite.
  No server can help: see [A1](bugs/A1-resent-exec.md).

## Tests that keep the defaults

The examples use the page's settings. The older tests of `test/clients` and `test/libraries` keep each library's
defaults, because they are about what an unconfigured client does, such as resending a pipeline or following `MOVED`.

## How long each cluster client took to leave a node

| Library | Version tried | The cluster client left a killed node in | It left a frozen node in |
| --- | --- | --- | --- |
| go-redis | 9.24 | 1.0 s | 12.3 s |
| rueidis, valkey-go | 1.0.80, 1.0.81 | 1.1 s | 7.2 s |
| redis-py | 7.4 | 0.7 s | 3.7 s |
| ioredis | 6.2 | 0.8 s | 3.7 s |
| node-redis | 6.4 | 0.9 s | 7.7 s |

These times are the worst of three runs against six nodes on one core, with one request in flight and retries under
`ONCE`. In both modes every client also survived an idle period and its node's restart, and applied each write once. To
repeat the trial:

```sh
HOLDFAST_FULL=1 go -C test/libraries test -v -run TestAdvisedSettings -python "$(which python3)"
```

## The rules of the Go package in 0.5.0

- **Routing.** The package follows the slot map. It avoids a node that is dead or silent, or that cannot reach a group
  which another node can, until it answers a `PING`. It refuses an address from the map that has come to serve
  another cluster. It trusts those in `Addrs`, so take a node out of those before you reuse its address.
- **Retries.** It retries for up to 10 s, with jittered backoff from 10 ms to 500 ms. All callers share a retry budget:
  a burst of 100, and then one retry for every five answered requests, plus ten a second.
- **Doubt.** Give a write that failed with `ErrUnknown` to `Settle`, which settles its ID. That returns
  the write's own reply if it ran, `ErrNotApplied` if it never will, or `ErrUnknown` again. `Write` tries this itself while it has time.
- **Hedging.** A request that has taken twice the 95th percentile, and at least 5 ms, is also sent to a second node
  under the same ID. A frozen node therefore costs only milliseconds. Hedges have a budget of the same size. The package
  does not hedge blocking commands, requests over 64 KiB, or arguments other than strings, bytes, numbers and times.
- **Blocking commands.** Their timeout is added to the package's own limits. They wait in parts of up to 3 s, each
  on a connection that `PoolSize` does not count. Later
  parts and retries of `XREAD` read after the ID that `$` had, but a `TRYAGAIN` for the first is passed on.
  The call also fails if its node does, and no other has given that ID promptly. If a pop finds nothing after an attempt in doubt, the package
  uses up its ID with a write that changes nothing, so that attempt can take no element. It gives `ErrUnknown` if that fails.
- **Messages.** Send `PUBLISH` with `Read`. If it may have been published, it gets `ErrUnknown` and is not sent again.
