package client

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/requestid"
)

// request is a command as every attempt sends it.
type request struct {
	args           []any
	slot           int
	write, hedging bool
	blocks         time.Duration // how long the node may wait on purpose
}

// newRequest lets a command be hedged only if the caller cannot change its
// arguments, since the attempt that loses may outlive the call. One that
// may wait on purpose, or that a second copy would repeat, is never hedged.
func newRequest(words []any, write bool) request {
	r, size := request{args: words, slot: cluster.Slot([]byte(words[1].(string))), write: write}, 0
	if write {
		r.args = append([]any{"ONCE", requestid.New()}, words...)
	}
	for i, arg := range r.args {
		switch arg := arg.(type) {
		case string:
			size += len(arg)
		case []byte:
			if size += len(arg); size <= maxHedgedBytes {
				r.args[i] = bytes.Clone(arg)
			}
		case nil, bool, int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64, float32, float64, time.Duration, time.Time:
		default:
			return r
		}
	}
	r.hedging = size <= maxHedgedBytes && !publishes(words) && findTimeout(words) == timeoutArgument{}
	return r
}

func isOneOf(words []any, commands ...string) bool {
	return slices.ContainsFunc(commands, func(command string) bool { return strings.EqualFold(command, words[0].(string)) })
}

func publishes(words []any) bool { return isOneOf(words, "PUBLISH", "SPUBLISH") }
