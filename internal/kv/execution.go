package kv

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/resp"
)

// execution is one request while it runs.
type execution struct {
	machine  *Machine
	store    Store
	state    *state
	now      int64 // the log's clock; for a read, perhaps later
	latest   int64 // the latest that the true time may be; never less than now
	writable bool
	work     int // bytes that its transactions have moved

	// These two void the reply. Commands need not check them: they carry on as
	// if the key were absent, and their work is thrown away.
	storeErr error
	needsLog bool

	buffers
}

// buffers outlive an execution, so that the common commands allocate nothing.
type buffers struct {
	args       [][]byte
	reply      []byte
	key, value []byte   // for the next call to the store
	edit       []byte   // a string being changed
	fields     [][]byte // a hash, unpacked
	packed     []byte   // and packed again
}

// executions is shared by all machines, so that an idle one holds no buffers.
var executions = sync.Pool{New: func() any { return new(execution) }}

func (m *Machine) begin(now int64) *execution {
	x := executions.Get().(*execution)
	x.machine, x.store, x.state, x.now, x.reply = m, m.store, &m.state, now, x.reply[:0]
	x.latest = max(now, m.state.clock+m.state.doubt)
	return x
}

func (x *execution) end() {
	clear(x.args)
	*x = execution{buffers: x.buffers}
	x.args = x.args[:0]
	executions.Put(x)
}

// decode sets args, which stays empty if the body is malformed.
func (x *execution) decode(body []byte) {
	if args, ok := splitItems(x.args, body); ok {
		x.args = args
	}
}

func (x *execution) isTransaction() bool { return len(x.args) >= 2 && string(x.args[0]) == execName }

// run runs args, and leaves the reply.
func (x *execution) run() {
	var err error
	switch {
	case len(x.args) == 0:
		err = errMalformed
	case x.isTransaction():
		err = x.exec(x.args[1], x.args[2:])
	case string(x.args[0]) == batchName:
		x.batch(x.args[1:])
	case string(x.args[0]) == watchSpec.Name:
		err = x.call(&watchSpec, x.args)
	default:
		err = x.call(specsByName[string(x.args[0])], x.args)
	}
	if err != nil {
		x.reply = resp.AppendError(x.reply[:0], err.Error())
	}
}

func (x *execution) call(spec *Spec, args [][]byte) error {
	if spec == nil || spec.run == nil || !spec.accepts(len(args)) || spec.Write && !x.writable {
		return errMalformed
	}
	if err := spec.run(x, args); err != nil {
		return err
	}
	// A lone write replies with at most one value, so only a read or a
	// transaction gets this far, and neither has changed the store.
	if len(x.reply) > MaxReply {
		return errReplySize
	}
	return nil
}

// commonReplies are shared, to save an allocation for most writes.
var commonReplies = [...][]byte{[]byte("+OK\r\n"), []byte(":1\r\n"), []byte(":0\r\n"), []byte("_\r\n")}

func (x *execution) result() (Result, error) {
	if x.storeErr != nil || x.needsLog {
		return Result{NeedsLog: x.needsLog}, x.storeErr
	}
	for _, common := range commonReplies {
		if bytes.Equal(common, x.reply) {
			return Result{Reply: slices.Clip(common)}, nil
		}
	}
	return Result{Reply: bytes.Clone(x.reply)}, nil
}

// fail notes an error of the store, if err is one.
func (x *execution) fail(err error) {
	if err != nil && x.storeErr == nil {
		x.storeErr = fmt.Errorf("kv: read the group's data: %w", err)
	}
}

// The following methods append to the reply. Each returns what a command that
// ends with it should return.

func (x *execution) status(s string) error {
	x.reply = resp.AppendSimple(x.reply, s)
	return nil
}

func (x *execution) null() error {
	x.reply = resp.AppendNull(x.reply)
	return nil
}

func (x *execution) integer(n int64) error {
	x.reply = resp.AppendInt(x.reply, n)
	return nil
}

func (x *execution) boolean(b bool) error {
	if b {
		return x.integer(1)
	}
	return x.integer(0)
}

// bulk stops growing a reply that is over the limit already; call reports it.
func (x *execution) bulk(value []byte) error {
	if len(x.reply) <= MaxReply {
		x.reply = resp.AppendBulk(x.reply, value)
	}
	return nil
}

func (x *execution) bulkOrNull(value []byte, found bool) error {
	if found {
		return x.bulk(value)
	}
	return x.null()
}

func (x *execution) array(values [][]byte) error {
	x.reply = resp.AppendArray(x.reply, len(values))
	for _, value := range values {
		x.bulk(value)
	}
	return nil
}
