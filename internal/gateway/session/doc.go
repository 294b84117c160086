// Package session is the protocol of one client connection, with no socket, clock or goroutine.
// It takes the client's bytes, the results of calls and the time, and gives replies and calls to
// the cluster. The gateway runs it on sockets, and the simulator runs the same code.
//
// It guarantees:
//
//   - Every command gets exactly one reply, in order, within three seconds of being read,
//     however late the cluster is (deadlines.go, outbox.go).
//     Only a blocking command waits longer, and those behind it are not read meanwhile (blocking.go).
//   - A subscriber gets each message at most once, and those of one slot in order (package pubsub, publish.go).
//   - Commands take effect in order within a slot. The cluster does not order concurrent calls,
//     so each slot has one call in flight at a time, and the commands that wait for it share the
//     next (pipeline.go, batch.go). A command that needs several calls runs alone (tasks.go).
//   - A write is refused with TRYAGAIN only if the cluster never saw it, or said so itself. It gets UNKNOWN only once it can no longer be logged.
//   - Commands that wait behind a refused one, for any of its slots, are refused with it (followers.go). A library that
//     names itself gets no refusal whose resend could repeat or reorder the writes that have been read (package compat).
//   - A transaction of ioredis's cluster client is checked against a WATCH that went to another
//     node (watches.go).
//   - A user's rate only delays a request, or refuses it as any other is refused (shares.go).
//   - A data command runs only if the connection's user has the right to it (login.go).
//   - All that it keeps is charged to its Host's accounts. No method blocks: when a command must wait
//     for memory, the session pauses, and the rest of the input waits unread (waits.go).
//
// A Session is built in three layers, each of which knows only those below it. The Session itself
// parses commands and holds what they can change. Its pipeline decides when each request starts.
// The outbox keeps the requests in order until their replies have left.
//
// A connection that sends only plain commands pays for little else. What subscriptions, watches, blocking and the messages
// of scripts need is made when a command first asks for it. The parser, requests and batches are borrowed from Spares.
//
// It imports pubsub, compat, core, kv, resp, auth and cluster.
package session
