// Package admin is a node's HTTP interface.
//
//	GET  /status          replicas, peers, links and disk, as JSON
//	GET  /readyz          200 once every replica may vote and knows a leader
//	GET  /metrics         Prometheus text
//	GET  /history?age=1h  changes of leader, with reasons and evidence
//	GET  /                the dashboard
//	POST /steps           one change of a group's members or leader (password)
//	GET  /backup/{group}  a group's data (password)
//	GET  /debug/pprof/    Go's profiles (password)
//
// Whatever changes state or can reveal data needs the password, by basic
// authentication, and is closed on a node that has none. The package runs no
// goroutine and no timer of its own: a node that nobody asks pays nothing.
//
// The operator's tools are in the subpackages, and reach nodes only through
// this interface. It imports api, dashboard, node, gateway and what is below.
package admin
