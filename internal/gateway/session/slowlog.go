package session

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/slowlog"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// observe takes a data command that is about to be answered.
func (s *Session) observe(r *request) {
	took := s.now - r.arrived
	if b := s.blocked; b != nil && b.request == r {
		took += b.spent
	}
	s.host.Observe(r.data.Write, took)
	if log := s.options.SlowLog; log.Admits(took, s.now) {
		log.Add(s.explain(r, took))
	}
}

func (s *Session) explain(r *request, took time.Duration) slowlog.Entry {
	e := slowlog.Entry{At: s.host.Wall(), Took: took, Words: slowlog.Abridge(r.data.Words()), Name: s.name, Group: -1}
	if e.Address, _ = s.host.Addresses(); s.authenticated() {
		e.User = s.credential.User()
	}
	if id := r.data.ID; r.data.Once {
		e.RequestID = fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	}
	if r.data.Scope != kv.WholeGroup || r.data.GoesBySlot() {
		e.Group = int(s.host.Cluster().Slots.GroupOf(int(r.data.Slot)))
	}
	if call := s.completing; call != nil && r.arrived <= call.Arrived {
		j := &call.Journey
		e.Committing, e.Attempts = min(j.Served, took), int(j.Attempts)
		e.Forwarding = min(j.Routing, took-e.Committing)
	} else if b := s.batchOf(r.data.Slot); b != nil && r.state == started { // the session gives up by itself
		e.Committing = min(s.now-b.submittedAt, took)
	}
	e.Queued = took - e.Forwarding - e.Committing
	return e
}

func runSlowLog(s *Session, args [][]byte) []byte {
	switch word, log := subcommand(args), s.options.SlowLog; {
	case log == nil:
		return errorf("ERR this node keeps no slow log")
	case word == "len" && len(args) == 2:
		return resp.AppendValue(nil, len(log.Latest(slowlog.MaxLength)))
	case word == "reset" && len(args) == 2:
		if !s.permits(args[0], Privileges(args)) {
			return nil
		}
		log.Reset()
		return replyOK
	case (word == "get" || word == "explain") && len(args) <= 3:
		if !s.permits(args[0], Privileges(args)) {
			return nil
		}
		return getSlowLog(log, args[2:], word == "explain")
	}
	return unknownSubcommand(args, "GET, EXPLAIN, LEN and RESET")
}

// getSlowLog keeps to Redis's six fields unless it is to explain, since libraries lose their place at a seventh.
func getSlowLog(log *slowlog.Log, args [][]byte, explains bool) []byte {
	count := 10
	if len(args) > 0 {
		var err error
		if count, err = strconv.Atoi(string(args[0])); err != nil || count < -1 {
			return errorf("ERR count should be greater than or equal to -1")
		} else if count == -1 {
			count = slowlog.MaxLength
		}
	}
	entries := []any{}
	for _, e := range log.Latest(count) {
		words := make([]any, len(e.Words))
		for i, word := range e.Words {
			words[i] = word
		}
		if !explains {
			entries = append(entries, []any{e.ID, int(e.At.Unix()), int(e.Took.Microseconds()), words, e.Address, e.Name})
			continue
		}
		entries = append(entries, resp.Fields{
			"id", e.ID, "time", int(e.At.Unix()), "command", words, "addr", e.Address, "name", e.Name, "user", e.User,
			"request-id", e.RequestID, "group", e.Group, "attempts", e.Attempts, "total-us", int(e.Took.Microseconds()),
			"queued-us", int(e.Queued.Microseconds()), "forwarding-us", int(e.Forwarding.Microseconds()), "committing-us", int(e.Committing.Microseconds()),
		})
	}
	return resp.AppendValue(nil, entries)
}

func slowLogSettings(log *slowlog.Log) []Setting {
	if log == nil {
		return nil
	}
	number := func(name string, load func() int64, store func(int64), least, most int64, wanted string) Setting {
		return Setting{name, func() string { return fmt.Sprint(load()) }, func(text string) error {
			n, err := strconv.ParseInt(text, 10, 64)
			if err != nil || n < least || n > most {
				return errors.New(wanted)
			}
			store(n)
			return nil
		}}
	}
	return []Setting{
		number("slowlog-log-slower-than", log.Threshold.Load, log.Threshold.Store, math.MinInt64, math.MaxInt64, "a whole number"),
		number("slowlog-max-len", log.Length.Load, log.Length.Store, 0, slowlog.MaxLength, fmt.Sprint("0 to ", slowlog.MaxLength)),
	}
}
