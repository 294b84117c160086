package kv

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// The first look of an XREAD fixes the ID that "$" stands for. If that look is held, as through a failover, its
// node finds out where the log ended when the command arrived, and asks for the ID as of there. See core/dollar.go.

const (
	// After boundedWord come a Bound, and then the rest of a look at streams. Only the fifth level has it.
	boundedWord = "bounded"
	// From that level on, this and a Passed may follow the IDs in the reply to a look at streams.
	passedWord = "passed "

	errMayHaveMissed replyError = "TRYAGAIN entries may have been added while this command was held, so $ has no sure meaning; read after an explicit ID"
)

// ReplyMayHaveMissed refuses an XREAD whose "$" could not be fixed in time.
var ReplyMayHaveMissed = errorReply(errMayHaveMissed)

// Place is that of an entry in a log. An index alone would not do: a new leader uses again those that were never committed.
type Place struct{ Term, Index uint64 }

func (p Place) follows(other Place) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index > other.Index
}

// Bound says that no entry of a group's log after End had been committed when some command
// arrived. That is the word of a majority of the list of members that has MembersIndex.
type Bound struct {
	Group, MembersIndex uint64
	End                 Place
}

// HasDollar reports whether the request is a look at streams that has a "$", and no Bound.
func (r *Request) HasDollar() bool {
	_, rest := cutItem(r.Body)
	if word, _ := cutItem(rest); !r.IsLook() || string(word) != streamsWord {
		return false
	}
	args, _ := splitItems(nil, rest)
	reading, _ := parseStreamReading(args)
	return slices.ContainsFunc(reading.ids, isDollar)
}

func isDollar(id []byte) bool { return string(id) == "$" }

// WithBound takes a look that HasDollar.
func (r Request) WithBound(b Bound) Request {
	_, rest := cutItem(r.Body)
	r.Body = append(lookBody(boundedWord, [][]byte{wire.Append(nil, b.Group, b.MembersIndex, b.End.Term, b.End.Index)}), rest...)
	return r
}

// CutBound returns the Bound of a look that has one, and the body that it had before WithBound.
func (r *Request) CutBound() (_ Bound, body []byte, found bool) {
	if !r.IsLook() {
		return Bound{}, nil, false
	}
	_, rest := cutItem(r.Body)
	word, rest := cutItem(rest)
	if string(word) != boundedWord {
		return Bound{}, nil, false
	}
	encoded, rest := cutItem(rest)
	return decodeBound(encoded), append(appendItem(nil, lookName), rest...), true
}

func decodeBound(encoded []byte) Bound {
	r := wire.NewReader(encoded)
	return Bound{r.Uint(), r.Uint(), Place{r.Uint(), r.Uint()}}
}

// Passed says how a look fixed "$".
type Passed struct {
	// Bounded says that it did so as of its Bound.
	Bounded bool
	// Age is that of the newest entry which it passed over, by the group's clock. It is at most some seconds.
	Age time.Duration
}

// PassedBy takes the reply to a look at streams. It finds nothing if there was neither a Bound nor a recent entry.
func PassedBy(reply []byte) (p Passed, found bool) {
	if resp.Kind(reply[0]) != resp.Simple {
		return p, false
	}
	_, rest, _ := bytes.Cut(reply, []byte(passedWord))
	bounded, age, found := bytes.Cut(bytes.TrimSpace(rest), []byte(" "))
	milli, _ := strconv.Atoi(string(age))
	return Passed{string(bounded) == "true", time.Duration(milli) * time.Millisecond}, found
}

var noBound = Place{math.MaxUint64, math.MaxUint64}

func lookWithBound(x *execution, args [][]byte) error {
	if x.machine.level < level.Fifth || len(args) < 2 {
		return errMalformed
	}
	return lookAtStreams(x, args[1:], decodeBound(args[0]).End)
}

// lookAtStreams fixes "$" as of a place in the log. The work that it is charged does not depend on the
// additions, in which replicas differ, since a look may have to go through the log.
func lookAtStreams(x *execution, args [][]byte, end Place) error {
	if err := streamRead(x, args); err != nil || !IsNull(x.reply) {
		return err
	}
	r, _ := parseStreamReading(args)
	lastIDs := map[uint64]streamID{}
	for i, key := range r.keys {
		if s, err := openStream(x, key); err == nil && isDollar(r.ids[i]) {
			lastIDs[xxhash.Sum64(key)] = s.last
		}
	}
	passedAt, known := x.machine.additions.rewind(lastIDs, end)
	if !known {
		return errMayHaveMissed
	}
	var text []byte
	for i, key := range r.keys {
		id, _ := parseStreamID(r.ids[i], 0)
		if isDollar(r.ids[i]) {
			id = lastIDs[xxhash.Sum64(key)]
		}
		text = append(id.appendText(text), ' ')
	}
	if x.machine.level >= level.Fifth && (end != noBound || x.Now-passedAt < additionTTLMilli) {
		text = fmt.Appendf(text, "%s%t %d", passedWord, end != noBound, min(x.Now-passedAt, additionTTLMilli))
	}
	x.reply = x.reply[:0]
	return x.status(string(text))
}
