// Package compat holds what a session does for particular client libraries. Each case prevents a wrong
// answer or a crash that the library's own habits would cause:
//
//   - A refusal is worded so that no library's resend repeats or reorders writes (resends.go).
//   - A transaction that may have lost its WATCH with a connection is checked by its group (watches.go, orphans.go).
//   - BullMQ does not take a fault for the failure of a job (jobs.go).
//   - The shard subscriptions of ioredis and node-redis follow their slots (shardowner.go).
//   - redis-py keeps the addresses of all its zone's nodes (client.go).
//   - socket.io's adapter is known by its channels (socketio.go).
//
// It takes values and returns decisions, and has no socket, clock or goroutine. A client that names no library needs no memory here.
//
// It imports kv, resp and cluster.
package compat
