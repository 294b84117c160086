// Package dashboard serves a live page about the whole cluster: what is wrong,
// loss and delay on each direction of each link with the paths in use, a
// timeline of leaders, the clients' rate and latency, and where the load lies.
//
// The page is embedded and loads nothing from any other host. The handler asks
// the nodes only while a page is open, and at most about once a second however
// many are. It needs a password only to show the names of keys.
//
// It imports api, doctor and overview.
package dashboard
