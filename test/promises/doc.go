// Package promises checks Holdfast from outside, against what its documents promise.
//
// It shares no code with the system. It builds the binary, runs real clusters behind its own UDP
// proxy, records what its own clients send and get back while nodes and links fail, and then checks
// that record. It uses only the documented commands, files, HTTP interface and Redis protocol, and
// must import no other package of this module but knownbug. docs/promises.md lists the promises and
// the results.
//
//	go test ./test/promises                                   a sample, in about 20 s
//	HOLDFAST_FULL=1 go test -count=1 -v ./test/promises       everything, in about 10 minutes
//
// HOLDFAST_SEED picks other fault schedules, and HOLDFAST_BINARY names a binary to check in place of
// the working tree's. A run that fails keeps its record and the nodes' logs, and says where.
package promises
