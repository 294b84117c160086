package lab

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// stopTimeout is how long a node may take to end after it was asked to.
const stopTimeout = 20 * time.Second

// Node is one node of a local cluster, running or not.
type Node struct {
	cluster.Node              // its entry in the cluster file
	DataDir, SealDir, LogFile string
	// ExtraFlags are given to serve last, from the next start on, so they override the lab's.
	ExtraFlags []string
	// Binary, if set, is the program that serves from the next start on.
	Binary string

	cluster *Cluster
	port    uint16 // where the process itself listens for peers and for clients
	clients *proxy.Clients

	mu        sync.Mutex
	process   *process
	hooks     Hooks
	unlimited bool // see Options.LimitLater
}

// process is one incarnation of a node.
type process struct {
	cmd    *exec.Cmd
	input  io.Writer
	doomed atomic.Bool // the lab has asked it to end
	ended  chan struct{}
	err    error // set before ended closes
}

// newNode is called with c.mu held.
func (c *Cluster) newNode(name, zone string) (*Node, error) {
	var ports [3]uint16
	for i := range ports {
		var err error
		if ports[i], err = c.ports.take(); err != nil {
			return nil, err
		}
	}
	own, front, http := ports[0], ports[1], ports[2]
	n := &Node{
		Node: cluster.Node{
			ID: cluster.NodeID(len(c.nodes) + 1), Name: name, Zone: zone,
			Peer: address(own), Client: address(own), HTTP: address(http),
		},
		DataDir: filepath.Join(c.Dir, name),
		SealDir: filepath.Join(c.sealDir, name),
		LogFile: filepath.Join(c.options.Logs, name+".log"),
		cluster: c, port: own, unlimited: c.options.LimitLater,
		hooks: Hooks{DiskMBPerSecond: c.options.DiskMBPerSecond, ReadDelay: c.options.ReadDelay, PageCacheBytes: c.options.pageCacheBytes()},
	}
	if c.links != nil {
		if err := c.links.Add(front, own); err != nil {
			return nil, err
		}
		n.Peer = address(front)
	}
	if c.options.ClientProxy {
		listener, err := net.Listen("tcp", address(front))
		if err != nil {
			return nil, err
		}
		n.Client, n.clients = address(front), proxy.NewClients(listener, address(own))
		c.cleanups = append(c.cleanups, n.clients.Close)
	}
	return n, os.MkdirAll(n.SealDir, 0o700)
}

// Flags returns the flags that name this node to init, serve and the other
// commands that work on its directory.
func (n *Node) Flags() []string {
	return []string{"--cluster", n.cluster.ClusterFile, "--name", n.Name, "--data", n.DataDir, "--seal-dir", n.SealDir}
}

// Start starts the node unless it is running. It does not wait for it.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return nil
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{cmd: n.serveCommand(), ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	if n.cluster.options.Faulty {
		if p.input, err = p.cmd.StdinPipe(); err != nil {
			return err
		}
	}
	if err := p.cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = p
	go n.await(p)
	n.sendHooks()
	return nil
}

func (n *Node) serveCommand() *exec.Cmd {
	c, verb := n.cluster, []string{"serve"}
	if c.options.Faulty {
		verb = []string{"node"}
	}
	return c.command(context.Background(), cmp.Or(n.Binary, c.options.Binary), slices.Concat(verb, n.Flags(), []string{
		"--key-file", c.KeyFile, "--password-file", c.PasswordFile,
		"--listen-peer", address(n.port), "--listen-client", address(n.port),
	}, n.memoryFlags(), c.options.Flags, n.ExtraFlags))
}

func (n *Node) await(p *process) {
	defer close(p.ended)
	if p.err = p.cmd.Wait(); !p.doomed.Load() {
		crash := fmt.Errorf("%s ended by itself (%v). Its log ends:\n%s", n.Name, p.cmd.ProcessState, n.LogTail())
		n.cluster.mu.Lock()
		defer n.cluster.mu.Unlock()
		n.cluster.crashes = append(n.cluster.crashes, crash)
	}
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// current returns the node's process, or nil if it is not running.
func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.process.running() {
		return nil
	}
	return n.process
}

// PID returns the node's process ID, or 0 if it is not running.
func (n *Node) PID() int {
	if p := n.current(); p != nil {
		return p.cmd.Process.Pid
	}
	return 0
}

// MayEnd keeps the node's present process from counting as a crash if it ends by itself.
func (n *Node) MayEnd() {
	if p := n.current(); p != nil {
		p.doomed.Store(true)
	}
}

// Kill ends the node with SIGKILL, if it is running, and waits until it is gone.
func (n *Node) Kill() error {
	p := n.current()
	if p == nil {
		return nil
	}
	p.doomed.Store(true)
	_ = p.cmd.Process.Kill() // fails only if it has just ended
	return n.waitForEnd(p)
}

// Stop ends the node with SIGTERM, if it is running, and fails unless it exits 0.
func (n *Node) Stop() error {
	p := n.current()
	if p == nil {
		return nil
	}
	p.doomed.Store(true)
	if err := cmp.Or(n.signal(syscall.SIGTERM), n.waitForEnd(p)); err != nil {
		return err
	}
	if p.err != nil {
		return fmt.Errorf("%s did not stop cleanly: %w. Its log ends:\n%s", n.Name, p.err, n.LogTail())
	}
	return nil
}

func (n *Node) waitForEnd(p *process) error {
	select {
	case <-p.ended:
		return nil
	case <-time.After(stopTimeout):
		return fmt.Errorf("%s is still running %s after it was told to end", n.Name, stopTimeout)
	}
}

// Pause freezes the node with SIGSTOP, if it is running.
func (n *Node) Pause() error { return n.signal(syscall.SIGSTOP) }

// awaitFrozen waits until every thread of a paused node has stopped. That takes as long as a sync that one
// of them is in, and the others may run meanwhile. Where the system has no /proc, it only waits a moment.
func (n *Node) awaitFrozen() error {
	runs := func(thread string) bool {
		stat, err := os.ReadFile(thread)
		return err == nil && !bytes.Contains(stat, []byte(") T "))
	}
	for began := time.Now(); time.Since(began) < stopTimeout; {
		time.Sleep(10 * time.Millisecond)
		if threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID())); !slices.ContainsFunc(threads, runs) {
			return nil
		}
	}
	return fmt.Errorf("%s is still running %s after it was paused", n.Name, stopTimeout)
}

// Resume wakes a paused node.
func (n *Node) Resume() error { return n.signal(syscall.SIGCONT) }

func (n *Node) signal(s syscall.Signal) error {
	if p := n.current(); p != nil {
		return p.cmd.Process.Signal(s)
	}
	return nil
}

// LogTail returns the last few kilobytes of the node's log, or the first of a report of a race or a panic, whose end says little.
func (n *Node) LogTail() string {
	const tailBytes = 6 << 10
	log, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	for _, report := range []string{"WARNING: DATA RACE", "\npanic: "} {
		if start := bytes.Index(log, []byte(report)); start >= 0 {
			log = log[:min(len(log), start+tailBytes)]
		}
	}
	return string(log[max(0, len(log)-tailBytes):])
}
