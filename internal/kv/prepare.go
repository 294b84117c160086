package kv

import (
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
	switch spec := Lookup(args[0]); {
	case spec == nil:
		return Request{}, errUnknownCommand(args[0])
	case spec.Name == "once":
		return prepareOnce(args)
	case spec.Name == "scan":
		return prepareScan(args, nil)
	default:
		return spec.request(args)
	}
}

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
		return Request{Slot: slot, Write: s.Write, Scope: WholeSlot, Body: body, anySlot: len(keys) == 0}, nil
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
