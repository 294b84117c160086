package watcher

import (
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
)

// Orders say what to send, from which of the machine's addresses, and to whom.
type Orders struct {
	Packet []byte
	From   netip.Addr
	To     []netip.AddrPort
}

// Watcher is a running child.
type Watcher struct {
	process *os.Process
	orders  io.Writer
	ended   chan struct{}
}

// Start starts a child that watches this process, and has no orders yet. The program must call Main as it starts.
func Start() (*Watcher, error) {
	program, err := ownProgram()
	if err != nil {
		return nil, fmt.Errorf("find this program: %w", err)
	}
	child := &exec.Cmd{
		Path: program, Args: []string{name, strconv.Itoa(os.Getpid())},
		Env: append(os.Environ(), "GOMAXPROCS=1"), Dir: "/", ExtraFiles: lifeline(),
	}
	orders, err := child.StdinPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return nil, err
	}
	w := &Watcher{process: child.Process, orders: orders, ended: make(chan struct{})}
	go func() {
		defer close(w.ended)
		_ = child.Wait() // while its parent lives, it ends only by being killed
	}()
	return w, nil
}

// Tell replaces the child's orders. It may wait, if the child is stopped, until Dismiss is called.
func (w *Watcher) Tell(o Orders) error { return json.NewEncoder(w.orders).Encode(o) }

// Ended is closed once the child has gone.
func (w *Watcher) Ended() <-chan struct{} { return w.ended }

// Dismiss ends the child, which sends nothing.
func (w *Watcher) Dismiss() {
	_ = w.process.Kill() // fails only if it has ended already
	<-w.ended
}
