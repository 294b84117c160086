// Package load plays a ride-hailing fleet's clients against a cluster.
//
// The load is open loop: requests fall due at Poisson times whatever became of
// earlier ones, latency counts from when a request was due, and a request that
// fails is infinitely slow. So a freeze cannot hide by slowing the clients down.
// A closed loop is there too, to find peak throughput.
//
// Clients live in zones, ask a node of their zone for CLUSTER SLOTS, and keep
// one request in flight on each real connection. Each thread is an event loop
// that owns its connections and figures, so a request costs one write, one read
// and next to no memory. Every op goes into a history for package check.
//
// It imports cluster, resp, lab/check, lab/poll and lab/trips.
package load
