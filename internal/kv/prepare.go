package kv

import (
	"cmp"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// Prepare turns a client's data command, name first, into a request. If the
// command can be refused without looking at any data, it returns the error to
// reply with instead. It keeps no reference to args.
//
// It takes SCAN as if there were one group; PrepareScan is the general form.
func Prepare(args [][]byte) (req Request, errReply []byte) {
	req, err := prepare(args)
	return req, errorReply(err)
}

func prepare(args [][]byte) (Request, error) {
	if len(args) == 0 {
		return Request{}, errUnknownCommand(nil)
	}
	spec := Lookup(args[0])
	if spec == nil {
		return Request{}, errUnknownCommand(args[0])
	}
	return spec.prepare(args)
}

// Prepare is the function of that name, for a caller who has looked the command up.
func (s *Spec) Prepare(args [][]byte) (req Request, errReply []byte) {
	req, err := s.prepare(args)
	return req, errorReply(err)
}

func (s *Spec) prepare(args [][]byte) (Request, error) {
	switch s.Name {
	case "once":
		return prepareOnce(args)
	case "scan":
		return prepareScan(args, nil)
	}
	return s.request(args)
}

// Inner returns the command that a ONCE wraps, if there is one, and otherwise s.
func (s *Spec) Inner(args [][]byte) *Spec {
	if s.Name != "once" || len(args) < 3 {
		return s
	}
	return cmp.Or(Lookup(args[2]), s)
}

// IsScript reports whether the command is EVAL or one of its kin.
func (s *Spec) IsScript() bool { return isScript(s.Name) }

func prepareOnce(args [][]byte) (Request, error) {
	if len(args) < 3 {
		return Request{}, errArity(args[0])
	}
	id, ok := parseID(args[1])
	if !ok {
		return Request{}, errNotUUID
	}
	spec := Lookup(args[2])
	if spec == nil || !spec.Write || spec.WholeGroup() || spec.Name == "once" {
		return Request{}, errOnceNotWrite
	}
	req, err := spec.request(args[2:])
	if err != nil {
		return Request{}, err
	}
	req.Once, req.ID = true, id
	return req, nil
}

func (s *Spec) request(args [][]byte) (Request, error) {
	if len(args) > MaxArguments {
		return Request{}, errRequestSize
	}
	if !s.accepts(len(args)) {
		return Request{}, errArity(args[0])
	}
	slot, keys, err := s.locate(args)
	if err != nil {
		return Request{}, err
	}
	if s.Name == evalName || s.Name == evalReadName {
		if args, err = withPrice(args); err != nil {
			return Request{}, err
		}
	}
	size := 0
	for _, arg := range args {
		if len(arg) > MaxValue {
			return Request{}, errValueSize
		}
		size += itemOverhead + len(arg)
	}
	if !fits(size, len(keys)) {
		return Request{}, errRequestSize
	}
	body := appendItem(make([]byte, 0, size), s.Name)
	for _, arg := range args[1:] {
		body = appendItem(body, arg)
	}
	switch {
	case s.WholeGroup():
		return Request{Write: s.Write, Body: body}, nil
	case isScript(s.Name): // it may use keys that it does not name
		return Request{Slot: slot, Write: s.Write, Scope: WholeSlot, Body: body}, nil
	}
	return Request{Slot: slot, Write: s.Write, Scope: NamedKeys, Keys: keys, Body: body}, nil
}

// locate returns the slot that the command's keys share, and their hashes.
func (s *Spec) locate(args [][]byte) (slot uint16, hashes []uint32, err error) {
	if s.WholeGroup() {
		return 0, nil, nil
	}
	list, step, err := s.Keys(args)
	if err != nil {
		return 0, nil, err
	}
	hashes = make([]uint32, (len(list)+step-1)/step)
	for i := range hashes {
		key := list[i*step]
		if len(key) > MaxKey {
			return 0, nil, errKeySize
		}
		keySlot := uint16(cluster.Slot(key))
		if i > 0 && keySlot != slot {
			return 0, nil, errCrossSlot
		}
		slot, hashes[i] = keySlot, keyspace.Hash(key)
	}
	return slot, hashes, nil
}
