package gateway

import (
	"github.com/tarrow/holdfast/internal/kv"
)

// transaction is a connection's state from WATCH or MULTI until EXEC.
type transaction struct {
	kv.Transaction
	open bool // MULTI has been given
	held int
	// marks has the Backend's reply to each WATCH. A client may send EXEC before
	// they have come, so tasks write them and EXEC's task reads them; tasks never
	// overlap.
	marks []*[]byte
}

func (c *connection) inMulti() bool { return c.transaction != nil && c.transaction.open }

// growTransaction charges size bytes to the transaction, if there is room.
func (c *connection) growTransaction(size int) bool {
	if c.transaction == nil {
		c.transaction = &transaction{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transaction.held+size > maxBacklog/2 || c.transaction.held+size > allowance/2 && !c.memory.hasRoom(size) {
		return false
	}
	c.transaction.held += size
	c.memory.add(size)
	return true
}

func (c *connection) dropTransaction() {
	if c.transaction != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.memory.add(-c.transaction.held)
		c.transaction = nil
	}
}

func (c *connection) queueCommand(args [][]byte) {
	if c.growTransaction(sizeOf(args)) {
		c.reply(c.transaction.Queue(args))
	} else {
		c.refuse(replyNoMemory)
	}
}

func (c *connection) queueReply(reply []byte) {
	if c.growTransaction(len(reply)) {
		c.reply(c.transaction.QueueReply(reply))
	} else {
		c.refuse(replyNoMemory)
	}
}

func runMulti(c *connection, _ [][]byte) []byte {
	if c.inMulti() {
		return errorf("ERR MULTI calls can not be nested")
	}
	c.growTransaction(0)
	c.transaction.open = true
	return replyOK
}

func runDiscard(c *connection, _ [][]byte) []byte {
	if !c.inMulti() {
		return errorf("ERR DISCARD without MULTI")
	}
	c.dropTransaction()
	return replyOK
}

func runUnwatch(c *connection, _ [][]byte) []byte {
	if !c.inMulti() {
		c.dropTransaction()
	}
	return replyOK
}

func runWatch(c *connection, args [][]byte) []byte {
	if c.inMulti() {
		return errorf("ERR WATCH inside MULTI is not allowed")
	}
	// The keys are held twice: as they were asked for, and in the reply.
	if !c.growTransaction(2 * sizeOf(args)) {
		return c.transaction.Watched(replyNoMemory)
	}
	data, refusal := c.transaction.Watch(args)
	if refusal != nil {
		return refusal
	}
	// If the task never runs, this error stands, and EXEC aborts.
	marks := new(replyNotStarted)
	c.transaction.marks = append(c.transaction.marks, marks)
	c.submit(&request{data: data, task: func() []byte {
		if *marks = c.gateway.askSlot(data); errorWord(*marks) != nil {
			return *marks
		}
		return replyOK
	}})
	return nil
}

func runExec(c *connection, _ [][]byte) []byte {
	if !c.inMulti() {
		return errorf("ERR EXEC without MULTI")
	}
	t := c.transaction
	if len(t.marks) > 0 {
		// The request takes over the transaction's memory. Whether it writes is
		// not known yet, and taking it for a write is the safe side.
		c.transaction = nil
		c.submit(&request{held: t.held, data: kv.Request{Write: true}, task: func() []byte { return t.execWatched(c.gateway) }})
		return nil
	}
	c.dropTransaction()
	data, reply := t.Exec()
	if reply == nil {
		c.submit(&request{data: data})
	}
	return reply
}

func (t *transaction) execWatched(g *Gateway) []byte {
	for _, marks := range t.marks {
		t.Watched(*marks)
	}
	data, reply := t.Exec()
	if reply != nil {
		return reply
	}
	return g.askSlot(data)
}
