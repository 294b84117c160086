package kv

import (
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// These commands are made by Transaction; clients cannot send them as they are.
var (
	watchSpec   = reads("watch", -2, watch).keyEvery(1)
	literalSpec = Spec{Name: "literal", Arity: 2, run: func(x *execution, args [][]byte) error {
		x.reply = append(x.reply, args[1]...)
		return nil
	}}
)

// WatchSpec describes WATCH, which Specs leaves out.
func WatchSpec() Spec { return watchSpec }

// execName starts a transaction's body. The watches follow, then each command.
const execName = "exec"

func watch(x *execution, args [][]byte) error { return x.bulk(x.marks(args[1:])) }

// marks returns a list: a key, its mark, the next key, and so on.
func (x *execution) marks(keys [][]byte) (watches []byte) {
	for _, key := range keys {
		seen := mark(-x.State.Version)
		if r := x.Load(key); r.Live {
			seen = x.markOf(r)
		}
		watches = appendItem(appendItem(watches, key), seen.encode())
	}
	return watches
}

// unchanged reports whether key is certainly as it was when WATCH marked it.
func (x *execution) unchanged(key []byte, seen mark) bool {
	if seen == guardMark { // at a level that takes it for a key
		defer x.leaveScope()()
	}
	r := x.Load(key)
	if seen > 0 {
		return r.Live && x.markOf(r) == seen
	}
	// These happen only if the group has gone back to older data since. Outside the log, a replica may merely be behind.
	if x.machine.level >= level.Seventh && (r.Live || x.Logged && int64(-seen) > x.State.Version) {
		return false
	}
	// It was absent, but it may have come, and perhaps gone again. Notes of removals stay behind when a slot moves.
	if !r.Stored() && x.machine.ownership.adoptedAt(int(x.slot)) > int64(-seen) {
		return false
	}
	return x.LastChange(r) <= int64(-seen)
}

// exec runs a transaction. An error that it returns undoes all of it.
func (x *execution) exec(watchList []byte, commands [][]byte) error {
	watches, ok := splitItems(nil, watchList)
	if !ok {
		return errMalformed
	}
	w, guarded := x.guardOf(watches)
	if guarded {
		watches = watches[2:]
	}
	switch changed, err := x.anyChanged(watches); {
	case err != nil:
		return err
	case changed:
		x.reply = resp.AppendNullArray(x.reply)
		return nil
	case guarded:
		return x.execGuarded(w, watches, commands)
	}
	return x.runAll(commands)
}

func (x *execution) anyChanged(watches [][]byte) (bool, error) {
	if len(watches)%2 != 0 {
		return false, errMalformed
	}
	for i := 0; i < len(watches); i += 2 {
		if len(watches[i+1]) != markSize {
			return false, errMalformed
		}
		if !x.unchanged(watches[i], decodeMark(watches[i+1])) {
			return true, nil
		}
	}
	return false, nil
}

func (x *execution) runAll(commands [][]byte) error {
	x.reply = resp.AppendArray(x.reply, len(commands))
	var args [][]byte
	for _, command := range commands {
		var ok bool
		if args, ok = splitItems(args[:0], command); !ok || len(args) == 0 {
			return errMalformed
		}
		spec := x.command(args[0])
		if string(args[0]) == literalSpec.Name {
			spec = &literalSpec
		} else if spec == nil && x.machine.level >= level.Fourth {
			spec = x.announcerInTransaction(args[0])
		} else if spec != nil && spec.WholeGroup() {
			return errMalformed
		}
		start := len(x.reply)
		if err := x.call(spec, args); err == errMalformed || err == errReplySize || err == errTooMuchWork {
			return err
		} else if err != nil {
			x.reply = appendFailure(x.reply[:start], err)
		}
		if len(x.reply) > MaxReply {
			return errReplySize
		}
	}
	return nil
}
