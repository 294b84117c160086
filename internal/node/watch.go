package node

import (
	"bytes"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	checkFileEvery = time.Second
	// resolveEvery is how soon a peer's host name may point somewhere new.
	resolveEvery = 30 * time.Second
)

// addressBook holds the peer addresses of the nodes, in the file's order.
type addressBook []netip.AddrPort

func (b *addressBook) of(id cluster.NodeID) (netip.AddrPort, bool) {
	if b == nil || id == 0 || int(id) > len(*b) {
		return netip.AddrPort{}, false
	}
	return (*b)[id-1], (*b)[id-1].IsValid()
}

// resolve keeps the old address of a node whose name does not resolve just now.
func resolve(config *cluster.Config, old *addressBook, logger *slog.Logger) *addressBook {
	book := make(addressBook, len(config.Nodes))
	for i, n := range config.Nodes {
		if address, err := netip.ParseAddrPort(n.Peer); err == nil {
			book[i] = address
		} else if address, err := net.ResolveUDPAddr("udp", n.Peer); err == nil {
			book[i] = netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
		} else {
			book[i], _ = old.of(n.ID)
			logger.Warn("cannot resolve a peer's address", "peer", n.Name, "error", err)
		}
	}
	return &book
}

// watch follows the cluster file, the cluster key, refused peers, commits, and the store's reports of damage and failure.
func (n *Node) watch() error {
	config, logger := n.Topology().Cluster, n.options.Logger
	ticker := time.NewTicker(checkFileEvery)
	defer ticker.Stop()
	var seen os.FileInfo
	recordedKey := lastingKey(n.options.Keys)
	for resolved := time.Now(); ; {
		select {
		case <-n.stop:
			return nil
		case err := <-n.store.Failed():
			return err
		case g := <-n.store.Damaged():
			n.post(func() { n.machine(g).setAside() })
			continue
		case <-ticker.C:
		}
		n.post(n.logRefusals)
		n.post(n.sampleCommits)
		n.post(n.countLedKeys)
		n.post(func() { n.store.RecordSteady(n.core.SteadyRecord()) })
		recordedKey = n.recordKey(recordedKey)
		_ = n.recordRetiredKeys() // noteRetiredKeys has logged the first failure
		before := config
		if info, err := os.Stat(n.options.ClusterFile); err == nil && !sameFile(info, seen) {
			seen, config = info, n.reload(config)
		}
		if config != before || time.Since(resolved) > resolveEvery {
			resolved = time.Now()
			n.addresses.Store(resolve(config, n.addresses.Load(), logger))
		}
	}
}

func sameFile(a, b os.FileInfo) bool {
	return b != nil && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// reload returns the configuration to use from now on.
func (n *Node) reload(old *cluster.Config) *cluster.Config {
	config, err := cluster.Load(n.options.ClusterFile)
	if err == nil {
		err = config.Extends(old)
	}
	if err == nil {
		err = n.store.ExtendRoster(config.Names())
	}
	if err != nil {
		n.options.Logger.Error("ignoring the changed cluster file", "error", err)
		return old
	}
	if bytes.Equal(config.Marshal(), old.Marshal()) {
		return old
	}
	n.options.Logger.Info("read the changed cluster file", "nodes", len(config.Nodes))
	n.post(func() {
		n.config = config
		n.core.SetCluster(config)
	})
	return config
}
