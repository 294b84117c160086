package server

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/doctor"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
)

// These tests need all of 127.0.0.0/8 to be loopback, as it is on Linux.

// wellUnderResolveEvery is a wait that a busy machine can meet, and that the regular lookup of names cannot.
const wellUnderResolveEvery = 20 * time.Second

// nameServer stands in for the system's.
type nameServer struct {
	records sync.Map // from names to netip.Addr
	silent  atomic.Bool
	hanging atomic.Int32
	lookups atomic.Int32
}

func (s *nameServer) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	if s.lookups.Add(1); s.silent.Load() {
		s.hanging.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if address, found := s.records.Load(host); found {
		return []netip.Addr{address.(netip.Addr)}, nil
	}
	return nil, &net.DNSError{Name: host, IsNotFound: true}
}

// site is three nodes of one group, each with its own copy of the cluster file.
type site struct {
	*testing.T
	config  cluster.Config
	names   nameServer
	options []Options
}

func newSite(t *testing.T) *site {
	s := &site{T: t, config: cluster.Config{Groups: 1, Replicas: 3, ElectionTimeout: time.Second, IDRetention: time.Minute, Relay: true}}
	keyFile := filepath.Join(t.TempDir(), "key")
	check(t, link.WriteKeyFile(keyFile))
	for i := range 3 {
		name := fmt.Sprint("n", i)
		s.config.Nodes = append(s.config.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Name: name, Zone: name})
		s.giveNewPorts(i)
		s.options = append(s.options, Options{KeyFile: keyFile, Options: node.Options{
			ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), Name: name, DataDir: t.TempDir(), SealDir: t.TempDir(),
			Resolver: &s.names, Logger: slog.New(slog.DiscardHandler),
		}})
	}
	s.publish(0, 1, 2)
	for _, o := range s.options {
		check(t, node.Init(o.Options))
	}
	return s
}

func (s *site) giveNewPorts(i int) {
	n, addresses := &s.config.Nodes[i], freeAddresses(s.T)
	n.Peer, n.Client, n.HTTP = addresses[0].(string), addresses[1].(string), addresses[2].(string)
}

// nameThePeers gives each node's peer address a host name, which has no record yet.
func (s *site) nameThePeers() {
	for i, n := range s.config.Nodes {
		s.config.Nodes[i].Peer = strings.Replace(n.Peer, "127.0.0.1", n.Name+".test", 1)
	}
	s.publish(0, 1, 2)
}

func (s *site) record(i int, network byte) {
	s.names.records.Store(fmt.Sprintf("n%d.test", i), netip.AddrFrom4([4]byte{127, network, 0, byte(i + 1)}))
}

// publish writes the cluster file of some nodes. It always has the same date.
func (s *site) publish(nodes ...int) {
	for _, i := range nodes {
		path, date := s.options[i].ClusterFile, time.Unix(1e9, 0)
		check(s.T, os.WriteFile(path+".new", s.config.Marshal(), 0o600))
		check(s.T, os.Chtimes(path+".new", date, date))
		check(s.T, os.Rename(path+".new", path))
	}
}

// run serves a node until stop is called or the test ends.
func (s *site) run(i int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, s.options[i]) }()
	stop = sync.OnceFunc(func() {
		cancel()
		select {
		case err := <-ended:
			check(s.T, err)
		case <-time.After(time.Minute):
			s.Fatalf("n%d does not stop", i)
		}
	})
	s.Cleanup(stop)
	return stop
}

func (s *site) runAll() (stops []func()) {
	for i := range s.options {
		stops = append(stops, s.run(i))
	}
	s.awaitWrites(0, 1, 2)
	return stops
}

func (s *site) dial(i int) (net.Conn, error) { return net.Dial("tcp", s.config.Nodes[i].Client) }

func takesAWrite(conn net.Conn) bool {
	fmt.Fprint(conn, "SET k v\r\n")
	reply, _ := bufio.NewReader(conn).ReadString('\n')
	return reply == "+OK\r\n"
}

func (s *site) awaitWrites(nodes ...int) {
	s.Helper()
	for _, i := range nodes {
		await(s.T, fmt.Sprintf("n%d to take a write", i), func() bool {
			conn, err := s.dial(i)
			if err != nil {
				return false
			}
			defer conn.Close()
			return takesAWrite(conn)
		})
	}
}

// awaitFinding waits until doctor says some words, or until it no longer does.
func (s *site) awaitFinding(config *cluster.Config, words string, want bool) {
	s.Helper()
	client := api.NewClient("", nil)
	await(s.T, fmt.Sprintf("doctor's saying %q to be %v", words, want), func() bool {
		findings := doctor.Diagnose(client.Survey(s.Context(), config))
		return want == slices.ContainsFunc(findings, func(f doctor.Finding) bool { return strings.Contains(f.Text, words) })
	})
}

func (s *site) snapshot() *cluster.Config {
	config := s.config
	config.Nodes = slices.Clone(config.Nodes)
	return &config
}

func TestPeersThatReturnAtNewAddressesAreFoundPromptly(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.nameThePeers()
	s.record(0, 1)
	s.run(0)
	began := time.Now()
	s.awaitFinding(&s.config, "n0 cannot resolve n2.test", true)
	for network := range byte(2) { // first the names appear, and then they change
		var stops []func()
		for _, i := range []int{1, 2} {
			s.record(i, network+1)
			stops = append(stops, s.run(i))
		}
		s.awaitWrites(0, 1, 2)
		if took := time.Since(began); took > wellUnderResolveEvery {
			t.Errorf("the peers were found after %s", took)
		}
		s.awaitFinding(&s.config, "cannot resolve", false)
		stops[0]()
		stops[1]()
		began = time.Now()
	}
}

func TestASilentNameServerHoldsUpNeitherStartNorStopNorChanges(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.options[0].ListenPeer = s.config.Nodes[0].Peer
	s.nameThePeers()
	s.names.silent.Store(true)

	stop := s.run(1) // it needs its own name
	await(t, "a lookup", func() bool { return s.names.hanging.Load() > 0 })
	stop()

	stop = s.run(0)
	await(t, "both peers' lookups", func() bool { return s.names.hanging.Load() == 3 })
	s.giveNewPorts(0)
	s.publish(0)
	await(t, "the changed file to take effect", func() bool {
		conn, err := s.dial(0)
		return err == nil && conn.Close() == nil
	})
	stop()
}

// The new file has the size and the date of the old one, and reaches one node before the others.
func TestRunningNodesMoveToTheirNewPorts(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	stops := s.runAll()
	old := s.snapshot()
	kept, err := s.dial(0)
	check(t, err)
	defer kept.Close()
	for i := range s.options {
		s.giveNewPorts(i)
	}
	s.publish(0)
	s.awaitWrites(0)
	s.publish(1, 2)
	s.awaitWrites(0, 1, 2)
	await(t, "a write on a connection to the old port", func() bool { return takesAWrite(kept) })
	s.awaitFinding(&s.config, "cluster file", false)
	await(t, "every HTTP port to move", func() bool { return len(api.NewClient("", nil).Survey(t.Context(), &s.config).Statuses) == 3 })

	for _, n := range old.Nodes {
		await(t, n.Name+" to leave its old peer port", func() bool {
			socket, err := link.Listen(n.Peer)
			return err == nil && socket.Close() == nil
		})
	}
	stops[2]()
	s.run(2)
	s.awaitWrites(2)
}

func TestNodesThatCannotMoveGoOnServingAndSayWhy(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.runAll()
	old := s.snapshot()
	var squatters []func() error
	for i := range s.options {
		s.giveNewPorts(i)
		socket, err := link.Listen(s.config.Nodes[i].Peer)
		check(t, err)
		listener, err := net.Listen("tcp", s.config.Nodes[i].Client)
		check(t, err)
		squatters = append(squatters, socket.Close, listener.Close)
	}
	s.publish(0, 1, 2)
	for i, n := range s.config.Nodes {
		s.awaitFinding(&s.config, n.Name+" cannot listen for peers on "+n.Peer, true)
		s.awaitFinding(&s.config, n.Name+" cannot listen for clients on "+n.Client, true)
		conn, err := net.Dial("tcp", old.Nodes[i].Client)
		check(t, err)
		await(t, "a write at the old address", func() bool { return takesAWrite(conn) })
		conn.Close()
	}
	for _, leave := range squatters {
		check(t, leave())
	}
	s.awaitWrites(0, 1, 2)
	s.awaitFinding(&s.config, "cannot listen", false)
}

func TestAPortWithoutAPasswordDoesNotMoveBeyondLoopback(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.run(0)
	old := s.snapshot()
	await(t, "the node to serve", func() bool {
		conn, err := s.dial(0)
		return err == nil && conn.Close() == nil
	})
	s.config.Nodes[0].Client = strings.Replace(old.Nodes[0].Client, "127.0.0.1", "0.0.0.0", 1)
	s.publish(0)
	s.awaitFinding(old, "is beyond loopback and there is no password", true)
}

func TestDoctorReportsABadClusterFileUntilItIsMended(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.runAll()
	check(t, os.Remove(s.options[0].ClusterFile))
	s.awaitFinding(&s.config, "n0 is ignoring a bad edit of the cluster file, and may not start again: it cannot be read", true)
	check(t, os.WriteFile(s.options[0].ClusterFile, []byte("groups = 1\npassword = 'hunter2'\n"), 0o600))
	s.awaitFinding(&s.config, "unknown setting password in line 2", true)
	s.awaitFinding(&s.config, "hunter2", false)
	s.publish(0)
	s.awaitFinding(&s.config, "cluster file", false)
}

func TestDoctorNamesAPeerThatTheSystemWillNotSendTo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	sound := s.config.Nodes[2].Peer
	s.config.Nodes[2].Peer = strings.Replace(sound, "127.0.0.1", "[::1]", 1)
	s.publish(0)
	s.run(0)
	s.awaitFinding(&s.config, "of one family", true)
	s.config.Nodes[2].Peer = sound
	s.publish(0)
	s.run(2)
	s.awaitFinding(&s.config, "cannot reach", false)
}

func TestANodeLooksUpOnlyTheNamesThatItSendsTo(t *testing.T) {
	t.Parallel()
	const idle = 200
	s := newSite(t)
	s.runAll()
	for i := range idle {
		host := fmt.Sprintf("idle%d.test", i)
		s.names.records.Store(host, netip.AddrFrom4([4]byte{127, 9, 0, byte(i + 1)}))
		s.config.Nodes = append(s.config.Nodes, cluster.Node{Name: host, Zone: "n0", Peer: host + ":1", Client: host + ":2", HTTP: host + ":3", Added: true, Retired: true})
	}
	s.publish(0)
	await(t, "n0 to read the file", func() bool {
		status, err := api.NewClient("", nil).Status(t.Context(), s.config.Nodes[0])
		return err == nil && status.Roster == api.Roster(&s.config)
	})
	if time.Sleep(time.Second); s.names.lookups.Load() > idle/10 {
		t.Errorf("there were %d lookups", s.names.lookups.Load())
	}
}
