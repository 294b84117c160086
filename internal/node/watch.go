package node

import (
	"bytes"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/reload"
	"github.com/tarrow/holdfast/internal/rhythm"
)

const watchEvery = time.Second

// watch follows the cluster key, refused peers, commits, and the store's reports of damage and failure.
func (n *Node) watch() error {
	for recordedKey := lastingKey(n.options.Keys); ; {
		select {
		case <-n.stop:
			return nil
		case err := <-n.store.Failed():
			return err
		case g := <-n.store.Damaged():
			n.post(func() { n.machine(g).setAside() })
			continue
		case <-rhythm.After(watchEvery):
		}
		n.post(n.logRefusals)
		n.post(n.sampleCommits)
		recordedKey = n.recordKey(recordedKey)
		_ = n.recordRetiredKeys() // noteRetiredKeys has logged the first failure
	}
}

// keepSteady records the steady time until the loop ends. It is apart from watch, which may wait for the disk.
func (n *Node) keepSteady() {
	defer close(n.steadyDone)
	for {
		select {
		case <-n.stop:
			n.loop.mu.Lock()
			record := n.core.SteadyRecord()
			n.loop.mu.Unlock()
			n.store.RecordSteady(record)
			return
		case <-rhythm.After(watchEvery):
		}
		var record guard.SteadyRecord
		if n.ask(func() error { record = n.core.SteadyRecord(); return nil }) == nil {
			n.store.RecordSteady(record)
		}
	}
}

// saveSteady keeps the steady time on the disk too, whenever a new process would learn anything from it.
func (n *Node) saveSteady() error {
	for saved := (guard.SteadyRecord{}); ; {
		select {
		case <-n.stop:
			return nil
		case <-rhythm.After(watchEvery):
		}
		var record guard.SteadyRecord
		if n.ask(func() error { record = n.core.SteadyRecord(); return nil }) != nil || !record.Supersedes(saved) {
			continue
		}
		if err := n.store.SaveSteady(record); err != nil {
			return err
		}
		saved = record
	}
}

// AcceptClock takes an operator's word that the wall clock is right.
func (n *Node) AcceptClock() error {
	return n.ask(func() error { n.core.AcceptWall(); return nil })
}

// followClusterFile applies each change of the cluster file, until the node stops.
func (n *Node) followClusterFile(inForce *cluster.Config) {
	n.clusterFile = reload.Watch("cluster file", func(contents ...[]byte) error {
		config, err := cluster.Parse(contents[0])
		if err != nil {
			return err
		}
		if bytes.Equal(config.Marshal(), inForce.Marshal()) {
			return reload.ErrSame
		}
		described, err := cluster.Description{File: inForce, Register: n.Description().Register}.WithFile(config)
		if err != nil {
			return err
		}
		if err := n.recordRoster(described); err != nil {
			return err
		}
		inForce = config
		n.post(func() { n.core.SetCluster(config) })
		return nil
	}, n.options.ClusterFile)
	if n.options.ClusterFile != "" {
		n.goroutines.Go(func() { n.clusterFile.Follow(n.running, n.options.Logger) })
	}
}

// ClusterFile is the file that the node follows, if it was given one.
func (n *Node) ClusterFile() *reload.Source { return n.clusterFile }
