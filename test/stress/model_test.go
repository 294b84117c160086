package stress

import (
	"bufio"
	"bytes"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// model predicts the replies for the keys of one hash tag, which only one client uses.
// It shares the commands' code with the nodes, and nothing else: no batches, request
// IDs, log, caches or disk.
type model struct {
	tag     string
	machine *kv.Machine
	runs    uint64
}

func newModel(tag string) *model {
	machine, _ := kv.Open(kv.NewStoreAt(level.Newest), time.Minute) // a MemoryStore has no errors
	return &model{tag: tag, machine: machine}
}

func (m *model) run(o *operation) (resp.Reply, error) {
	request := prepare(o.commands)
	// Time passes quickly here, so that the machine soon forgets each request's ID.
	m.runs++
	now := int64(1e12 + m.runs*20_000)
	request.ID = kv.InternalID(now, 1, m.runs)
	if err := m.machine.Advance(now, 0); err != nil {
		return resp.Reply{}, err
	}
	result, err := m.machine.Apply(&request)
	if err != nil {
		return resp.Reply{}, err
	}
	return resp.ReadReply(bufio.NewReader(bytes.NewReader(resp.Convert(nil, result.Reply, 2))))
}

// prepare takes commands that are well formed.
func prepare(commands [][]string) (request kv.Request) {
	var transaction kv.Transaction
	for _, command := range commands {
		var args [][]byte
		for _, arg := range command {
			args = append(args, []byte(arg))
		}
		if len(commands) == 1 {
			request, _ = kv.Prepare(args)
			return request
		}
		transaction.Queue(args)
	}
	request, _ = transaction.Exec()
	return request
}

func brief(reply resp.Reply) string { return fmt.Sprintf("%.200s", fmt.Sprint(reply)) }
