// Package pubsub is the subscriptions of one client connection, and the count of all a node's. It has no socket, clock or goroutine.
//
// It guarantees:
//
//   - A subscriber gets each message at most once, and those of one slot in order (topics.go, listener.go).
//   - One that would miss a message is dismissed, which is the only way to tell it (asking.go).
//   - An unsubscription follows the messages that were published before it (leaving.go, stage.go).
//   - A cluster client's shard channels follow their slots (slotmap.go).
//
// A session makes its Subscriber at the first command that needs one, so other connections pay nothing.
// Publishing is a write, and stays with the session's others.
//
// It imports compat, core, kv, resp, auth and cluster.
package pubsub
