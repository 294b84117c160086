// Package client is a small companion to go-redis for talking to Holdfast.
//
// A stock client that resends a write after a timeout may apply it twice.
// Client.Write instead wraps the write in ONCE with one request ID, and sends
// that same ID until it learns the outcome. Retries back off with jitter, are
// paced by a budget so that a struggling cluster is not buried, and go to
// another node when one is dead, silent or without a majority. A request that is
// merely late is also sent to a second node, so a silent one costs milliseconds.
//
// Of Holdfast's own packages it imports only cluster, for the slot of a key.
package client
