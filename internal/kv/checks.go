package kv

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/invariant"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// These checks run for every request while invariant.Costly is set, so each test and simulated run feeds them.

// scopeCheck returns an OnLoad that stops the program at a key outside the request's scope, which would allow a stale read.
func scopeCheck(req *Request) func(key []byte) {
	name, _ := cutItem(req.Body)
	scope, slot, named := req.Scope, int(req.Slot), slices.Sorted(slices.Values(req.Keys))
	return func(key []byte) {
		_, isNamed := slices.BinarySearch(named, keyspace.Hash(key))
		if scope != WholeGroup && (cluster.Slot(key) != slot || scope == NamedKeys && !isNamed) {
			invariant.Check(false, fmt.Sprintf("%.40q touches the key %.40q, which is outside its scope", name, key))
		}
	}
}

// leaveScope is for the part of a write that looks at the keys of noted watches. It changes none, so no read need wait for it.
func (x *execution) leaveScope() (back func()) {
	check := x.OnLoad
	x.OnLoad = nil
	return func() { x.OnLoad = check }
}

// checkedHash returns the hash that the machine has in some state, if the checks are on.
func (m *Machine) checkedHash(s *state) uint64 {
	if !invariant.Costly {
		return 0
	}
	return m.hashIn(*s)
}

// checkIntact demands that all is as it was. The hash also sees a change to memory that the copy of the state shares.
func (s *savepoint) checkIntact() {
	m := s.x.machine
	invariant.Check(m.checkedHash(&m.state) == s.hash && !s.hasChangedKeys() && len(m.additions.list) == s.additions,
		"a request that was undone, was postponed or only reads has changed the machine")
}

// checkResult judges a request of the log that has run since the savepoint.
func (s *savepoint) checkResult(result Result) {
	x := s.x
	isAnswered, isSeventh := len(result.Reply) > 0, x.machine.level >= level.Seventh
	if !x.writable || result.Missed != 0 || result.Postponed != 0 && isSeventh {
		s.checkIntact()
	}
	if isAnswered && isSeventh && x.failure != nil && x.failure != errMalformed {
		name := string(x.args[0]) // each later try would fail alike, and the keys would stay lent
		invariant.Check(name != returnName && name != cancelName && name != forgetName, "a loan's "+name+" has failed: "+x.failure.Error())
	}
}
