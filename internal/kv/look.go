package kv

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// A look is a read that asks whether a blocking command would find anything, so that waiting costs no log
// entries. Clients cannot send one. After its name comes a word, and then the keys of a
// pop, or the arguments of XREAD. Its reply is one of:
//
//   - a status, if there is nothing. For streams it has the ID that each is read after, with "$" resolved.
//   - an integer, which is how many elements there are to pop.
//   - the command's own reply: XREAD's entries, or an error.
const (
	lookName = "look"

	listsWord, sortedSetsWord, streamsWord = "lists", "zsets", "streams"
	// After groupWord come the keys of XREADGROUP, and then its group.
	groupWord = "group"
	// After idWord comes a request ID, which counts as one element if it has been used.
	idWord = "id"
)

const (
	// MaxBlockingBytes bounds a blocking command, which its node may hold for ever.
	MaxBlockingBytes = 64 << 10
	// blockedCount is the COUNT of an XREAD that has waited, if it gave none. It is Redis's.
	blockedCount = 1000

	errBlockingSize replyError = "ERR a blocking command may be up to 64 KiB; wait for fewer keys at once"
)

var lookSpec = Spec{Name: lookName, Arity: -3, run: guarded(look)}

func look(x *execution, args [][]byte) error {
	if x.machine.level < level.Fourth {
		return errMalformed
	}
	switch string(args[1]) {
	case listsWord:
		return countElements(x, args[2:], openList)
	case sortedSetsWord:
		return countElements(x, args[2:], openSortedSet)
	case streamsWord:
		return lookAtStreams(x, args[1:], noBound)
	case boundedWord:
		return lookWithBound(x, args[2:])
	case groupWord:
		return lookAtGroup(x, args[2:len(args)-1], args[len(args)-1])
	case idWord:
		return lookAtID(x, args[2])
	}
	return errMalformed
}

// countElements fails just when a pop would: if a key of another kind comes before any with elements.
func countElements[T sized](x *execution, keys [][]byte, open func(*execution, []byte) (T, error)) error {
	var count int64
	for _, key := range keys {
		if opened, err := open(x, key); err == nil {
			count += opened.Len()
		} else if count == 0 {
			return err
		}
	}
	if count == 0 {
		return x.status("")
	}
	return x.integer(count)
}

func lookAtID(x *execution, id []byte) error {
	if len(id) != len(ID{}) {
		return errMalformed
	}
	x.charge(work.PriceGet)
	_, used, err := x.Draft.Get(x.machine.clientIDs.key(x, &Request{ID: ID(id), Slot: x.slot}))
	if err != nil {
		x.Fail(err)
	}
	if used {
		return x.integer(1)
	}
	return x.status("")
}

// LookAtID returns a look at whether another copy of a pop has used its request ID.
func LookAtID(pop *Request) Request {
	return Request{Slot: pop.Slot, Scope: NamedKeys, Keys: pop.Keys[:1], Body: lookBody(idWord, [][]byte{pop.ID[:]})}
}

// IsLook reports whether the request is a look, whose sender would like to hear when one of its keys changes.
func (r *Request) IsLook() bool {
	name, _ := cutItem(r.Body)
	return string(name) == lookName
}

// Takers says how many of those who wait for the same thing have a use for a look's reply.
func Takers(reply []byte) int {
	switch resp.Kind(reply[0]) {
	case resp.Simple:
		return 0
	case resp.Integer:
		count, _ := strconv.Atoi(string(bytes.TrimSpace(reply[1:])))
		return count
	}
	return math.MaxInt
}

// IsNull reports whether a reply is a null of either shape, as that of a pop which found nothing is.
func IsNull(reply []byte) bool {
	var buffer [8]byte
	return bytes.Equal(reply, resp.AppendNull(buffer[:0])) || bytes.Equal(reply, resp.AppendNullArray(buffer[:0]))
}

// OnChange has the machine call a function with the hash of each key that a command about collections may have
// changed, as in Request.Keys. It is only a hint, and may be for a change that is undone. Nil turns it off.
func (m *Machine) OnChange(changed func(key uint32)) { m.changed = changed }

func (m *Machine) reportChanges(spec *Spec, args [][]byte) {
	if !spec.Write || spec.Since < level.Fourth || spec.WholeGroup() || isScript(spec.Name) {
		return
	}
	keys, step, _ := spec.Keys(args)
	for i := 0; i < len(keys); i += step {
		m.changed(keyspace.Hash(keys[i]))
	}
}

// Blocking is what a node needs in order to wait on behalf of a blocking command.
type Blocking struct {
	// Timeout is zero for none.
	Timeout time.Duration
	// Look is the read to make. It is the same for all commands that wait for the same thing.
	Look Request

	unresolved bool // Look has the arguments of XREAD as they were given
}

// PrepareBlocking takes a command that Prepare has turned into try. It returns nil for one that does not block,
// with the error to reply with if its arguments are wrong.
func PrepareBlocking(spec *Spec, args [][]byte, try *Request) (_ *Blocking, errReply []byte) {
	if try.Once {
		spec, args = Lookup(args[2]), args[2:]
	}
	if spec.wait == nil {
		return nil, nil
	}
	w, err := spec.wait(args)
	if err == nil && w.blocks && len(try.Body) > MaxBlockingBytes {
		err = errBlockingSize
	}
	if err != nil || !w.blocks {
		return nil, errorReply(err)
	}
	look := Request{Slot: try.Slot, Scope: NamedKeys, Keys: try.Keys, Body: lookBody(w.kind, w.args)}
	if w.kind == listsWord {
		look.Keys = try.Keys[:len(w.args)] // without a move's destination
	}
	return &Blocking{Timeout: w.timeout, Look: look, unresolved: w.kind == streamsWord}, nil
}

func lookBody(kind string, args [][]byte) []byte {
	body := appendItem(appendItem(nil, lookName), kind)
	for _, arg := range args {
		body = appendItem(body, arg)
	}
	return body
}

// Resolve takes the reply to a look that found nothing. The first fixes the IDs that XREAD reads after.
// It reports whether those are of an earlier moment, so that there may be entries after them already.
func (b *Blocking) Resolve(reply []byte) (lookAgain bool) {
	if !b.unresolved {
		return false
	}
	args, _ := splitItems(nil, b.Look.Body)
	r, _ := parseStreamReading(args[1:])
	options := [][]byte{[]byte("count"), strconv.AppendInt(nil, r.countOr(blockedCount), 10), []byte("streams")}
	ids, _, _ := bytes.Cut(reply[1:], []byte(passedWord))
	b.Look.Body, b.unresolved = lookBody(streamsWord, slices.Concat(options, r.keys, bytes.Fields(ids))), false
	passed, _ := PassedBy(reply)
	return passed.Bounded
}

func waitForStreams(args [][]byte) (waiting, error) {
	r, err := parseStreamReading(args)
	return waiting{r.blocks, r.timeout, streamsWord, args[1:]}, err
}
