package promises

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// A layout says what cluster to build. Every group has five replicas.
type layout struct {
	// tooSlow says that the nodes are expected to miss limits on time; see slow_test.go.
	tooSlow bool

	nodes, groups int
	relay         bool
	flags         []string // more flags for serve
	largeHashes   bool     // the load also makes hashes that are stored by member
	features      bool     // the load also uses collections, scripts, blocking commands and messages
	spans         bool     // the load also has commands that span groups
	joins         bool     // added nodes join by a seed, and no cluster file lists them
	heals         bool     // added nodes are spares, which replace a node that is silent for 5 s
	lastRelease   bool     // the last release founds the cluster
	ownClocks     bool     // each node's wall clock can be set
	slowDisks     int      // how many nodes, from node 0, take slowSync over every sync
}

// Each node has one port of each kind.
const (
	realPort = iota * maxNodes
	proxyPort
	clientPort
	httpPort
	portsPerCluster
)

type process struct {
	*exec.Cmd
	doomed atomic.Bool
	exited chan struct{}
}

// A cluster is a set of real processes, and the record of all that happens to them.
type cluster struct {
	layout
	t          *testing.T
	dir, seals string
	firstPort  int
	epoch      time.Time
	network    atomic.Pointer[links]
	lines      [zones * zones]line // by sending zone, then receiving zone
	size       atomic.Int32        // the founders, and the nodes added since
	load       *load               // for a schedule that adds work of its own
	afterwards func()              // for a schedule that has more to read once the load has ended
	programs   [maxNodes]string    // for a schedule that changes them

	clockOrders [maxNodes]io.Writer
	clockErrors [maxNodes]time.Duration

	mutex        sync.Mutex
	processes    [maxNodes]*process
	incarnations [maxNodes]int
	idle         [maxNodes][]*connection
	record       record
	missed       []string // limits on time, by nodes that are too slow
}

// newCluster writes the files of a cluster, and starts its proxy.
func newCluster(t *testing.T, l layout) *cluster {
	c := &cluster{layout: l, t: t, epoch: time.Now(), record: record{Worlds: []world{{}}}}
	c.record.LeaseReads = slices.Contains(l.flags, "--lease-reads")
	var err error
	c.dir, err = os.MkdirTemp("", "promises-")
	c.must(err)
	if c.seals, err = os.MkdirTemp("/dev/shm", "promises-"); err != nil {
		c.seals = t.TempDir()
	}
	t.Cleanup(c.close)
	c.network.Store(&links{})
	c.size.Store(int32(l.nodes))
	c.listen()
	c.writeFile()
	c.must(os.WriteFile(c.path("password"), []byte(password), 0o600))
	if l.lastRelease {
		c.installLastRelease()
	}
	c.must(c.run("keygen", "--out", c.path("key")))
	for node := range maxNodes {
		c.copyKey(node)
	}
	return c
}

// found prepares every node with a command such as init, and waits until the cluster serves.
func (c *cluster) found(prepare ...string) {
	for _, node := range c.everyNode() {
		c.must(c.runProgram(c.programOf(node), append(prepare, c.identity(node)...)...))
	}
	c.start(c.everyNode()...)
	c.awaitReady(c.everyNode()...)
	c.learnVoters()
}

// listen takes a block of ports below the range that systems hand out, where no outgoing connection
// can steal one while its node is down. The proxy's sockets reserve the block against other clusters.
func (c *cluster) listen() {
	for range 50 {
		c.firstPort = 10000 + portsPerCluster*rand.N(2000/portsPerCluster) // the lab's ports come next
		var sockets []*net.UDPConn
		for node := range maxNodes {
			socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: c.firstPort + proxyPort + node})
			if err != nil {
				break
			}
			c.t.Cleanup(func() { socket.Close() })
			socket.SetReadBuffer(4 << 20)
			sockets = append(sockets, socket)
		}
		if len(sockets) == maxNodes {
			for node, socket := range sockets {
				go forward(socket, node, c.firstPort, &c.network, func(from int) *line { return c.line(from, node) })
			}
			return
		}
	}
	c.t.Fatal("found no free block of ports")
}

func (c *cluster) writeFile() {
	text := fmt.Sprintf("groups = %d\nrelay = %t\n", c.groups, c.relay)
	if c.features {
		text += "notify_keyspace_events = \"Ex\"\n"
	}
	if c.heals {
		text += "replace_after = \"5s\"\n"
	}
	for _, node := range c.everyNode() {
		text += fmt.Sprintf("[[node]]\nname = %q\nzone = \"z%d\"\npeer = %q\nclient = %q\nhttp = %q\nadded = %t\n", name(node),
			c.zone(node), c.address(proxyPort, node), c.address(clientPort, node), c.address(httpPort, node), node >= c.nodes)
		if c.heals && node >= c.nodes {
			text += "spare = true\n"
		}
	}
	c.must(os.WriteFile(c.path("next.toml"), []byte(text), 0o600))
	c.must(os.Rename(c.path("next.toml"), c.path("cluster.toml")))
}

func (c *cluster) close() {
	c.kill(c.everyNode()...)
	os.RemoveAll(c.seals)
	if c.t.Failed() {
		c.t.Logf("the record and the logs are in %s; its times count from %s", c.dir, c.epoch.UTC().Format("15:04:05.000"))
	} else {
		os.RemoveAll(c.dir)
	}
}

func name(node int) string                 { return "n" + strconv.Itoa(node) }
func (c *cluster) now() time.Duration      { return time.Since(c.epoch) }
func (c *cluster) path(file string) string { return filepath.Join(c.dir, file) }
func (c *cluster) data(node int) string    { return c.path(name(node)) }
func (c *cluster) seal(node int) string    { return filepath.Join(c.seals, name(node)) }
func (c *cluster) address(kind, node int) string {
	return fmt.Sprint("127.0.0.1:", c.firstPort+kind+node)
}

func (c *cluster) zone(node int) int { return node % c.nodes % zones }

// line returns the line from one node's zone to another's, or nil if they share a zone.
func (c *cluster) line(from, to int) *line {
	if c.zone(from) == c.zone(to) {
		return nil
	}
	return &c.lines[c.zone(from)*zones+c.zone(to)]
}

func (c *cluster) everyNode() (nodes []int) {
	for node := range int(c.size.Load()) {
		nodes = append(nodes, node)
	}
	return nodes
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// identity returns the flags that say which node a command is about.
func (c *cluster) identity(node int) []string {
	c.must(os.MkdirAll(c.seal(node), 0o700))
	flags := []string{"--name", name(node), "--data", c.data(node), "--seal-dir", c.seal(node)}
	if c.joins && node >= c.nodes {
		return append(flags, "--seed", c.address(httpPort, 0), "--zone", fmt.Sprint("z", c.zone(node)),
			"--peer", c.address(proxyPort, node), "--client", c.address(clientPort, node), "--http", c.address(httpPort, node))
	}
	return append(flags, "--cluster", c.path("cluster.toml"))
}

func (c *cluster) programOf(node int) string { return cmp.Or(c.programs[node], binaryPath) }

func (c *cluster) run(arguments ...string) error { return c.runProgram(binaryPath, arguments...) }

func (c *cluster) runProgram(path string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.allow(90*time.Second))
	defer cancel()
	program := exec.CommandContext(ctx, path, arguments...)
	program.Env = append(os.Environ(), "HOLDFAST_CLUSTER="+c.path("cluster.toml"), "HOLDFAST_PASSWORD_FILE="+c.path("password"))
	if output, err := program.CombinedOutput(); err != nil {
		return fmt.Errorf("holdfast %v: %w: %s", arguments, err, output)
	}
	return nil
}

// change adds a world to the record: the last one, edited.
func (c *cluster) change(why string, edit func(*world)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := c.record.Worlds[len(c.record.Worlds)-1]
	next.At, next.Why = c.now(), why
	edit(&next)
	c.network.Store(&next.Links)
	next.InForce = c.now()
	c.record.Worlds = append(c.record.Worlds, next)
}

func (c *cluster) world() world {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.record.Worlds[len(c.record.Worlds)-1]
}

func (c *cluster) setLinks(why string, all links) { c.change(why, func(w *world) { w.Links = all }) }
func (c *cluster) heal()                          { c.setLinks("heal", links{}) }

func (c *cluster) mark(why string, s state, nodes ...int) {
	c.change(fmt.Sprint(why, " ", nodes), func(w *world) {
		for _, node := range nodes {
			w.States[node] = s
		}
	})
}

func (c *cluster) start(nodes ...int) {
	c.mark("start", changing, nodes...)
	for _, node := range nodes {
		c.spawn(node)
	}
	for _, node := range nodes {
		c.await(name(node)+" to answer PING", func() bool { return c.ask(node, command{"PING"}) == "PONG" })
	}
	c.mark("started", up, nodes...)
}

func (c *cluster) spawn(node int) {
	log, err := os.OpenFile(c.path(name(node)+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	c.must(err)
	defer log.Close()
	arguments := append([]string{"serve", "--key-file", c.keyFile(node), "--password-file", c.path("password"),
		"--listen-peer", c.address(realPort, node)}, append(c.identity(node), c.flags...)...)
	program := exec.Command(c.programOf(node), arguments...)
	if c.ownClocks {
		program = c.withOwnClock(node, program)
	}
	p := &process{Cmd: program, exited: make(chan struct{})}
	p.Stderr, p.Env = log, append(os.Environ(), "GOMAXPROCS=2")
	if node < c.slowDisks {
		c.must(startWithSlowSyncs(program))
	} else {
		c.must(p.Start())
	}
	c.mutex.Lock()
	c.processes[node] = p
	c.incarnations[node]++
	c.mutex.Unlock()
	go func() {
		defer close(p.exited)
		if err := p.Wait(); !p.doomed.Load() {
			c.t.Errorf("%s exited by itself at %v: %v", name(node), c.now(), err)
		}
	}()
}

func (c *cluster) process(node int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[node]
}

// signal sends every signal before it waits for anything, so that the nodes fail together.
func (c *cluster) signal(signal syscall.Signal, nodes []int) {
	c.mark(signal.String(), changing, nodes...)
	for _, node := range nodes {
		if p := c.process(node); p != nil {
			p.doomed.Store(signal == syscall.SIGKILL || signal == syscall.SIGTERM)
			p.Process.Signal(signal)
		}
	}
}

func (c *cluster) kill(nodes ...int) {
	c.signal(syscall.SIGKILL, nodes)
	for _, node := range nodes {
		if p := c.process(node); p != nil {
			<-p.exited
		}
	}
	c.mark("dead", down, nodes...)
}

func (c *cluster) terminate(node int) {
	c.signal(syscall.SIGTERM, []int{node})
	select {
	case <-c.process(node).exited:
		if status := c.process(node).ProcessState; !status.Success() {
			c.t.Errorf("after SIGTERM %s ended with %v, not 0", name(node), status)
		}
	case <-time.After(30 * time.Second):
		c.t.Errorf("%s still runs 30 s after SIGTERM", name(node))
	}
	c.kill(node)
}

func (c *cluster) pause(nodes ...int) {
	c.signal(syscall.SIGSTOP, nodes)
	c.mark("paused", down, nodes...)
}

func (c *cluster) resume(nodes ...int) {
	c.signal(syscall.SIGCONT, nodes)
	c.mark("resumed", up, nodes...)
}

// The four methods below act on the files of a dead node.

func (c *cluster) loseSeal(node int) { c.must(os.RemoveAll(c.seal(node))) }
func (c *cluster) wipe(node int)     { c.must(os.RemoveAll(c.data(node))) }

func (c *cluster) copyDisk(node int) {
	c.must(os.RemoveAll(c.data(node) + ".old"))
	c.must(os.CopyFS(c.data(node)+".old", os.DirFS(c.data(node))))
}

func (c *cluster) rollBack(node int) {
	c.wipe(node)
	c.must(os.CopyFS(c.data(node), os.DirFS(c.data(node)+".old")))
}

// connect returns an idle connection to the node's present process, or a new one, or nil.
func (c *cluster) connect(node int) *connection {
	c.mutex.Lock()
	incarnation := c.incarnations[node]
	for len(c.idle[node]) > 0 {
		last := len(c.idle[node]) - 1
		idle := c.idle[node][last]
		c.idle[node] = c.idle[node][:last]
		if idle.incarnation == incarnation {
			c.mutex.Unlock()
			return idle
		}
		idle.Close()
	}
	c.mutex.Unlock()
	socket, err := net.DialTimeout("tcp", c.address(clientPort, node), patience)
	if err != nil {
		return nil
	}
	return &connection{Conn: socket, replies: bufio.NewReader(socket), node: node, incarnation: incarnation}
}

func (c *cluster) release(used *connection, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil || len(c.idle[used.node]) >= 32 {
		used.Close()
		return
	}
	c.idle[used.node] = append(c.idle[used.node], used)
}

// ask returns the reply to the last of the commands, and records nothing.
func (c *cluster) ask(node int, commands ...command) string {
	return c.attempt(node, commands)[len(commands)-1].Reply
}
