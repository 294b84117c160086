package lab

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// Zones are the lab's zones. Node i, named "n<i>", is in Zones[i%3].
var Zones = []string{"a", "b", "c"}

// crowd is the number of nodes from which a cluster far outnumbers any machine's cores.
const crowd = 50

// Options describe a cluster. Zero values mean five nodes, one group, the
// cluster file's defaults, and a link proxy that adds no delay.
type Options struct {
	Binary string // the holdfast program; default: the running one
	Dir    string // where to make the cluster's temporary directory
	Logs   string // a directory for node logs that outlive the cluster

	Nodes, Groups, Replicas int
	ElectionTimeout         time.Duration `yaml:"election-timeout"`
	IDRetention             time.Duration `yaml:"id-retention"`
	NoRelay                 bool          `yaml:"no-relay"`

	Direct       bool          // no link proxy, and so no link faults
	ZoneDelay    time.Duration `yaml:"zone-delay"`  // one way, between zones
	LocalDelay   time.Duration `yaml:"local-delay"` // one way, inside a zone
	ProxyThreads int           `yaml:"proxy-threads"`
	Seed         uint64
	ClientProxy  bool `yaml:"client-proxy"` // needed for client faults
	Faulty       bool // needed for disk and clock faults: runs `lab node` instead of `serve`

	Flags []string // more flags for serve
	Env   []string // more environment for every node
}

// Cluster is a running cluster. Its methods may be called from any goroutine.
type Cluster struct {
	// Dir holds the cluster's files.
	Dir                                string
	ClusterFile, KeyFile, PasswordFile string
	Password                           string

	options  Options
	sealDir  string
	group    int // the process group of all nodes
	links    *proxy.Links
	cleanups []func()

	mu      sync.Mutex
	ports   ports
	config  *cluster.Config
	nodes   []*Node
	crashes []error
}

// Start founds a cluster, and returns once every node is ready.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if o.Binary == "" {
		var err error
		if o.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if o.Nodes = cmp.Or(o.Nodes, cluster.DefaultReplicas); o.Nodes < 0 || o.Nodes > cluster.MaxNodes {
		return nil, fmt.Errorf("give a number of nodes from 1 to %d", cluster.MaxNodes)
	}
	c := &Cluster{options: o, config: &cluster.Config{
		Groups:          cmp.Or(o.Groups, 1),
		Replicas:        cmp.Or(o.Replicas, min(o.Nodes, cluster.DefaultReplicas)),
		ElectionTimeout: cmp.Or(o.ElectionTimeout, cluster.DefaultElectionTimeout),
		IDRetention:     cmp.Or(o.IDRetention, cluster.DefaultIDRetention),
		Relay:           !o.NoRelay,
	}}
	for _, step := range []func(context.Context) error{c.makeHome, c.makeSecrets, c.startProxy, c.found, c.WaitReady} {
		if err := step(ctx); err != nil {
			c.Close()
			return nil, fmt.Errorf("start a local cluster: %w", err)
		}
	}
	return c, nil
}

func (c *Cluster) makeHome(context.Context) error {
	home, err := NewTempDir(c.options.Dir)
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, c.ports.release, home.Remove)
	c.Dir, c.sealDir = home.Path, filepath.Join(home.Path, "seals")
	// Seals live in memory where the system has a place for that, as they do by default.
	if memory, err := NewTempDir("/dev/shm"); err == nil {
		c.sealDir, c.cleanups = memory.Path, append(c.cleanups, memory.Remove)
	}
	reaper, err := startJanitor("kill -s KILL 0")
	if err != nil {
		return err
	}
	c.group, c.cleanups = reaper.shell.Process.Pid, append(c.cleanups, reaper.dismiss)
	c.options.Logs = cmp.Or(c.options.Logs, filepath.Join(c.Dir, "logs"))
	return os.MkdirAll(c.options.Logs, 0o755)
}

func (c *Cluster) makeSecrets(ctx context.Context) error {
	c.ClusterFile = filepath.Join(c.Dir, "cluster.toml")
	c.KeyFile = filepath.Join(c.Dir, "key")
	c.PasswordFile = filepath.Join(c.Dir, "password")
	c.Password = rand.Text()
	if err := os.WriteFile(c.PasswordFile, []byte(c.Password), 0o600); err != nil {
		return err
	}
	_, err := c.Run(ctx, "keygen", "--out", c.KeyFile)
	return err
}

func (c *Cluster) startProxy(context.Context) (err error) {
	o := c.options
	if o.Direct {
		return nil
	}
	threads := cmp.Or(o.ProxyThreads, max(1, min(o.Nodes/4, runtime.GOMAXPROCS(0)/4)))
	if c.links, err = proxy.NewLinks(threads, o.Seed); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, c.links.Close)
	c.links.Impose(proxy.Condition{Delay: o.ZoneDelay}, func(from, to uint16) bool { return c.zoneAt(from) != c.zoneAt(to) })
	c.links.Impose(proxy.Condition{Delay: o.LocalDelay}, func(from, to uint16) bool { return c.zoneAt(from) == c.zoneAt(to) })
	return nil
}

func (c *Cluster) zoneAt(port uint16) string {
	for _, n := range c.Nodes() {
		if n.port == port {
			return n.Zone
		}
	}
	return ""
}

func (c *Cluster) found(ctx context.Context) error {
	zones := make([]string, c.options.Nodes)
	for i := range zones {
		zones[i] = Zones[i%len(Zones)]
	}
	nodes, err := c.enrol(zones, false)
	if err != nil {
		return err
	}
	err = each(nodes, func(n *Node) error {
		_, err := c.Run(ctx, append([]string{"init"}, n.Flags()...)...)
		return err
	})
	if err != nil {
		return err
	}
	// Nodes that are looking for their peers send many times their usual packets,
	// and here all of those cross one proxy.
	const waveNodes, waveGap = 30, 500 * time.Millisecond
	for wave := range slices.Chunk(nodes, waveNodes) {
		if wave[0] != nodes[0] && !Sleep(ctx, waveGap) {
			return ctx.Err()
		}
		if err := each(wave, (*Node).Start); err != nil {
			return err
		}
	}
	return nil
}

// AddNode appends a node to the cluster file, and starts it on an empty
// directory. It holds no replica until an operator gives it one.
func (c *Cluster) AddNode(zone string) (*Node, error) {
	nodes, err := c.enrol([]string{zone}, true)
	if err != nil {
		return nil, err
	}
	return nodes[0], nodes[0].Start()
}

// enrol gives ports to one new node in each of the zones, and publishes the
// cluster file. All nodes read the same file, which names the proxies' ports.
func (c *Cluster) enrol(zones []string, added bool) ([]*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	draft, known := *c.config, len(c.nodes)
	draft.Nodes = slices.Clone(draft.Nodes)
	for _, zone := range zones {
		n, err := c.newNode(fmt.Sprint("n", len(c.nodes)), zone)
		if err != nil {
			return nil, err
		}
		n.Added = added
		c.nodes, draft.Nodes = append(c.nodes, n), append(draft.Nodes, n.Node)
	}
	text := draft.Marshal()
	config, err := cluster.Parse(text)
	if err != nil {
		return nil, err
	}
	c.config = config
	if err := os.WriteFile(c.ClusterFile+".new", text, 0o644); err != nil {
		return nil, err
	}
	return c.nodes[known:], os.Rename(c.ClusterFile+".new", c.ClusterFile)
}

// each calls do for all the nodes, several at a time.
func each(nodes []*Node, do func(*Node) error) error {
	var work errgroup.Group
	work.SetLimit(max(16, runtime.GOMAXPROCS(0)))
	for _, n := range nodes {
		work.Go(func() error { return do(n) })
	}
	return work.Wait()
}

// Run runs the cluster's holdfast program to its end, and returns its output.
func (c *Cluster) Run(ctx context.Context, args ...string) (string, error) {
	output, err := c.command(ctx, args).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("holdfast %s: %w: %s", args[0], err, output)
	}
	return string(output), err
}

// Config returns the cluster file as it is now.
func (c *Cluster) Config() *cluster.Config {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.config
}

// Nodes returns the nodes, in the order of the cluster file.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with the given name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Packets returns the link proxy's counts.
func (c *Cluster) Packets() proxy.Stats {
	if c.links == nil {
		return proxy.Stats{}
	}
	return c.links.Stats()
}

// Crashes reports the nodes that ended without being asked to, with the ends of
// their logs.
func (c *Cluster) Crashes() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(c.crashes...)
}

// Close kills every node and removes the cluster's files.
func (c *Cluster) Close() {
	_ = each(c.Nodes(), (*Node).Kill) // which fails only for a node that has ended
	c.mu.Lock()
	cleanups := c.cleanups
	c.cleanups = nil
	c.mu.Unlock()
	for _, cleanup := range slices.Backward(cleanups) {
		cleanup()
	}
}

func (c *Cluster) command(ctx context.Context, args []string) *exec.Cmd {
	cmd, env := exec.CommandContext(ctx, c.options.Binary, args...), os.Environ()
	if c.options.Nodes >= crowd {
		// The proxy is the network of all these nodes, so it must not wait its turn
		// among them. And each stands for a small machine, which would not keep a
		// thread and its caches for every core of this one.
		cmd = exec.CommandContext(ctx, "nice", slices.Concat([]string{"-n", "19", c.options.Binary}, args)...)
		env = append(env, "GOMAXPROCS=2")
	}
	cmd.Env = append(env, c.options.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: c.group}
	return cmd
}
