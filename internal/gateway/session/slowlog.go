package session

import (
	"strconv"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/slowlog"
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
		address, _ := s.host.Addresses()
		log.Add(slowlog.Entry{At: s.host.Wall(), Took: took, Words: slowlog.Abridge(r.data.Words()), Address: address, Name: s.name})
	}
}

func runSlowLog(s *Session, args [][]byte) []byte {
	switch word, log := subcommand(args), s.options.SlowLog; {
	case log == nil:
		return errorf("ERR this node keeps no slow log")
	case word == "len" && len(args) == 2:
		return resp.AppendValue(nil, len(log.Latest(slowlog.MaxLength)))
	case word == "reset" && len(args) == 2:
		if !s.permits(args[0], auth.Operate) {
			return nil
		}
		log.Reset()
		return replyOK
	case word == "get" && len(args) <= 3:
		if !s.permits(args[0], auth.Read|auth.Scan) { // it shows others' keys and values
			return nil
		}
		return getSlowLog(log, args[2:])
	}
	return unknownSubcommand(args, "GET, LEN and RESET")
}

func getSlowLog(log *slowlog.Log, args [][]byte) []byte {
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
		entries = append(entries, []any{e.ID, int(e.At.Unix()), int(e.Took.Microseconds()), words, e.Address, e.Name})
	}
	return resp.AppendValue(nil, entries)
}

const (
	slowThresholdSetting = "slowlog-log-slower-than"
	slowLengthSetting    = "slowlog-max-len"
)

func slowLogSettings(log *slowlog.Log) [][2]string {
	if log == nil {
		return nil
	}
	return [][2]string{
		{slowThresholdSetting, strconv.FormatInt(log.Threshold.Load(), 10)},
		{slowLengthSetting, strconv.FormatInt(log.Length.Load(), 10)},
	}
}

// setsSlowLog reports whether a CONFIG command is for setSlowLog.
func (s *Session) setsSlowLog(args [][]byte) bool {
	return s.options.SlowLog != nil && len(args) == 4 && is(args[1], "set") && (is(args[2], slowThresholdSetting) || is(args[2], slowLengthSetting))
}

func (s *Session) setSlowLog(args [][]byte) []byte {
	switch value, err := strconv.ParseInt(string(args[3]), 10, 64); {
	case s.inMulti(): // it would take effect even if the transaction were discarded
		s.refuse(args[0], errorf("ERR Command not allowed inside a transaction"))
		return nil
	case !s.permits(args[0], auth.Operate):
		return nil
	case err != nil:
		return errorf("ERR CONFIG SET failed: give %s as a whole number", args[2])
	case is(args[2], slowThresholdSetting):
		s.options.SlowLog.Threshold.Store(value)
	case value < 0 || value > slowlog.MaxLength:
		return errorf("ERR CONFIG SET failed: give %s as 0 to %d", slowLengthSetting, slowlog.MaxLength)
	default:
		s.options.SlowLog.Length.Store(value)
	}
	return replyOK
}
