// Package admin is a node's HTTP interface.
//
//	GET  /status          replicas, peers, links and disk, as JSON
//	GET  /readyz          200 once every replica may vote and knows a leader
//	GET  /metrics         Prometheus text
//	GET  /history?age=1h  changes of leader, with reasons and evidence
//	GET  /                the dashboard
//	POST /steps           one change of a group's members or leader (right to operate)
//	GET  /backup/{group}  a group's data (right to back up)
//	POST /restore         a piece of a lost group's backup (rights to operate and to back up)
//	POST /compare         digests and records of this node's replicas (right to back up)
//	GET  /keys            the hottest and the largest keys (right to scan)
//	GET  /load            the load and size of each slot (right to operate)
//	GET  /users           how much each password is used (right to operate)
//	GET  /debug/pprof/    Go's profiles (right to operate)
//
// Whatever changes state or can reveal data needs a password, by basic
// authentication, and is closed on a node that has none. The package runs no
// goroutine and no timer of its own: a node that nobody asks pays nothing.
//
// The operator's tools are in the subpackages, and reach nodes only through
// this interface. It imports api, dashboard, auth, node, gateway and what is below.
package admin
