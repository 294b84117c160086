package kv

import "github.com/tarrow/holdfast/internal/level"

// MayFindNothing reports whether the request is a blocking command. Under a client's ID, a try that finds nothing
// leaves that ID unused. Its null is true only of its own place in the log, so no retry may share it.
func (r *Request) MayFindNothing() bool {
	name, _ := cutItem(r.Body)
	spec := command{name: name}.spec()
	return spec != nil && spec.wait != nil
}

// RecordsTries reports whether a null that this group gives to a blocking command also holds for every other copy of that request.
func (m *Machine) RecordsTries() bool { return m.level >= level.Fifth }

// asTry returns a blocking command that has a client's ID under an ID of this one try. A try that finds nothing is
// recorded under that, so a copy that reaches the log after the client has had its null takes nothing. The two IDs have
// one date and one table, so the try is remembered for as long as any copy could run.
func (m *Machine) asTry(r *Request) (try Request, is bool) {
	if !r.Once || r.Origin == 0 || !m.RecordsTries() || !r.MayFindNothing() {
		return Request{}, false
	}
	try = *r
	try.ID = InternalID(r.ID.date(), r.Origin, r.Ticket)
	return try, true
}
