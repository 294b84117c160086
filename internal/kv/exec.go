package kv

import "github.com/tarrow/holdfast/internal/resp"

// These commands are made by Transaction; clients cannot send them as they are.
var (
	watchSpec   = reads("watch", -2, watch).keyEvery(1)
	literalSpec = Spec{Name: "literal", Arity: 2, run: func(x *execution, args [][]byte) error {
		x.reply = append(x.reply, args[1]...)
		return nil
	}}
)

// execName starts a transaction's body. The watches follow, then each command.
const execName = "exec"

// maxWork bounds the bytes that a transaction moves to and from the store. A
// few kilobytes of SETRANGE commands could otherwise write gigabytes.
const maxWork = 64 << 20

func watch(x *execution, args [][]byte) error {
	var watches []byte
	for _, key := range args[1:] {
		seen := mark(-x.state.version)
		if r := x.load(key); r.live {
			seen = mark(r.version)
		}
		watches = appendItem(appendItem(watches, key), seen.encode())
	}
	return x.bulk(watches)
}

// unchanged reports whether key is certainly as it was when WATCH marked it.
func (x *execution) unchanged(key []byte, seen mark) bool {
	r := x.load(key)
	switch {
	case seen > 0:
		return r.live && r.version == int64(seen)
	case r.stored():
		// It had expired before the WATCH, or else it was written since.
		return r.version <= int64(-seen)
	default:
		// It is absent again, but it may have come and gone.
		return max(x.lastRemoval(key), x.state.flushed) <= int64(-seen)
	}
}

// exec runs a transaction on a draft of the store, so that one that meets a
// limit half way through leaves nothing behind.
func (x *execution) exec(watchList []byte, commands [][]byte) error {
	watches, ok := splitItems(nil, watchList)
	if !ok || len(watches)%2 != 0 {
		return errMalformed
	}
	for i := 0; i < len(watches); i += 2 {
		if len(watches[i+1]) != markSize {
			return errMalformed
		}
		if !x.unchanged(watches[i], decodeMark(watches[i+1])) {
			x.reply = resp.AppendNullArray(x.reply)
			return nil
		}
	}
	changes, before := &draft{Store: x.store}, *x.state
	x.store = changes
	err := x.runAll(commands, changes)
	x.store, x.work = changes.Store, changes.work
	if err != nil {
		*x.state = before
		return err
	}
	changes.commit()
	return nil
}

func (x *execution) runAll(commands [][]byte, changes *draft) error {
	x.reply = resp.AppendArray(x.reply, len(commands))
	var args [][]byte
	for _, command := range commands {
		var ok bool
		if args, ok = splitItems(args[:0], command); !ok || len(args) == 0 {
			return errMalformed
		}
		spec := specsByName[string(args[0])]
		if string(args[0]) == literalSpec.Name {
			spec = &literalSpec
		} else if spec != nil && spec.WholeGroup() {
			return errMalformed
		}
		start := len(x.reply)
		if err := x.call(spec, args); err == errMalformed || err == errReplySize {
			return err
		} else if err != nil {
			x.reply = resp.AppendError(x.reply[:start], err.Error())
		}
		if len(x.reply) > MaxReply {
			return errReplySize
		}
		if changes.work > maxWork {
			return errTooMuchWork
		}
	}
	return nil
}

// draft holds Set and Delete back from the Store under it. The commands that a
// transaction or a batch may hold never call Scan or DeleteRange.
type draft struct {
	Store
	values map[string][]byte // nil means deleted
	order  []string
	work   int
}

func (d *draft) Get(key []byte) (value []byte, found bool, err error) {
	if value, found = d.values[string(key)]; found {
		found = value != nil
	} else {
		value, found, err = d.Store.Get(key)
	}
	d.work += len(value)
	return value, found, err
}

func (d *draft) Set(key, value []byte) { d.note(string(key), append([]byte{}, value...)) }

func (d *draft) Delete(key []byte) { d.note(string(key), nil) }

func (d *draft) note(key string, value []byte) {
	if d.values == nil {
		d.values = map[string][]byte{}
	}
	if _, known := d.values[key]; !known {
		d.order = append(d.order, key)
	}
	d.values[key] = value
	d.work += len(value)
}

func (d *draft) commit() {
	for _, key := range d.order {
		if value := d.values[key]; value != nil {
			d.Store.Set([]byte(key), value)
		} else {
			d.Store.Delete([]byte(key))
		}
	}
}
