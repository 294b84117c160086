package kv

import (
	"fmt"
	"math"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// timeForm is one of the four ways in which commands give a time.
type timeForm struct {
	unit     int64 // in milliseconds
	relative bool
}

var (
	inSeconds      = timeForm{1000, true}
	inMilliseconds = timeForm{1, true}
	atSecond       = timeForm{1000, false}
	atMillisecond  = timeForm{1, false}
)

// origin is the date from which a form counts. A TTL begins at the latest that it
// may be now, and ends by the earliest, so uncertainty never makes it shorter.
func (f timeForm) origin(x *execution) int64 {
	if f.relative {
		return x.latest
	}
	return 0
}

// deadline converts an argument of the named command.
func (f timeForm) deadline(command, text []byte, x *execution) (int64, error) {
	n, ok := parseInteger(text)
	if !ok {
		return 0, errNotInteger
	}
	if n > (math.MaxInt64-f.origin(x))/f.unit || n < math.MinInt64/f.unit {
		return 0, errExpireTime(command)
	}
	if f.relative && n > 0 && x.machine.countsTTLs() {
		start := x.StartIn(int(x.slot))
		return keyspace.Counted(start + min(n*f.unit, math.MaxInt64-start)), nil
	}
	return max(0, f.origin(x)+n*f.unit), nil
}

// isEmpty reports whether a deadline came from a TTL of no length, or from a date of zero or less.
func (f timeForm) isEmpty(deadline int64, x *execution) bool {
	return !keyspace.IsCounted(deadline) && deadline <= f.origin(x)
}

// deletes reports whether a new deadline has passed already.
func (f timeForm) deletes(deadline int64, x *execution) bool {
	return f.isEmpty(deadline, x) || x.HasPassed(int(x.slot), deadline)
}

// express converts a live deadline back to the form, but in milliseconds.
func (f timeForm) express(deadline int64, x *execution) int64 {
	if !keyspace.IsCounted(deadline) {
		return max(0, deadline-f.origin(x))
	}
	left := max(0, keyspace.ReadingOf(deadline)-x.StartIn(int(x.slot)))
	if f.relative {
		return left
	}
	return max(x.dateOf(deadline), x.latest+min(left, math.MaxInt64-x.latest))
}

func (x *execution) dateOf(deadline int64) int64 { return x.NowIn(int(x.slot)).DateOf(deadline) }

// positiveDeadline is deadline for the commands that refuse zero and less.
func (f timeForm) positiveDeadline(command, text []byte, x *execution) (int64, error) {
	deadline, err := f.deadline(command, text, x)
	if err == nil && f.isEmpty(deadline, x) {
		return 0, errExpireTime(command)
	}
	return deadline, err
}

// expireConditions are the options of EXPIRE: NX, XX, GT and LT.
type expireConditions struct{ unset, set, later, sooner bool }

func parseExpireConditions(args [][]byte) (c expireConditions, err error) {
	for _, arg := range args {
		switch {
		case is(arg, "nx"):
			c.unset = true
		case is(arg, "xx"):
			c.set = true
		case is(arg, "gt"):
			c.later = true
		case is(arg, "lt"):
			c.sooner = true
		default:
			return c, replyError(fmt.Sprintf("ERR Unsupported option %.128s", arg))
		}
	}
	switch {
	case c.unset && (c.set || c.later || c.sooner):
		return c, replyError("ERR NX and XX, GT or LT options at the same time are not compatible")
	case c.later && c.sooner:
		return c, replyError("ERR GT and LT options at the same time are not compatible")
	}
	return c, nil
}

func (c expireConditions) allow(current, proposed int64, x *execution) bool {
	if current == 0 {
		return !c.set && !c.later
	}
	if keyspace.IsCounted(current) != keyspace.IsCounted(proposed) {
		current, proposed = x.dateOf(current), x.dateOf(proposed)
	}
	return !c.unset && (!c.later || proposed > current) && (!c.sooner || proposed < current)
}

func expire(form timeForm) handler {
	return func(x *execution, args [][]byte) error {
		conditions, err := parseExpireConditions(args[3:])
		if err != nil {
			return err
		}
		deadline, err := form.deadline(args[0], args[2], x)
		if err != nil {
			return err
		}
		old := x.Load(args[1])
		if !old.Live || !conditions.allow(old.Deadline, deadline, x) {
			return x.boolean(false)
		}
		if form.deletes(deadline, x) {
			return x.boolean(x.Remove(old))
		}
		x.SetDeadline(old, deadline)
		return x.boolean(true)
	}
}

func timeToLive(form timeForm) handler {
	return func(x *execution, args [][]byte) error {
		const absent, persistent = -2, -1
		switch r := x.Load(args[1]); {
		case !r.Live:
			return x.integer(absent)
		case r.Deadline == 0:
			return x.integer(persistent)
		default:
			left, unit := uint64(form.express(r.Deadline, x)), uint64(form.unit)
			return x.integer(int64((left + unit/2) / unit))
		}
	}
}

func persist(x *execution, args [][]byte) error {
	old := x.Load(args[1])
	if old.Deadline != 0 {
		x.SetDeadline(old, 0)
	}
	return x.boolean(old.Deadline != 0)
}
