package gateway

import (
	"os"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tarrow/holdfast/internal/gateway/session"
)

func (h host) Info() session.Info {
	g := h.c.gateway
	topology, stats := g.backend.Topology(), g.Stats()
	self, _ := topology.Node(topology.Self)
	info := session.Info{
		Version: g.options.Version, Node: self.Name, Zone: self.Zone, Uptime: g.now(), Process: describeProcess(), Notify: topology.Cluster.Notify, Settings: g.options.Settings,
		Connections: stats.Connections, Blocked: int(stats.Blocked), MaxClients: g.options.MaxClients,
		Accepted: stats.Accepted, Rejected: stats.Rejected, Evicted: stats.Evicted, Replies: stats.Replies,
	}
	if g.options.Totals != nil {
		totals := g.options.Totals()
		info.ServedPerSecond = totals.Total()
		info.Led = session.Keyspace{Keys: totals.Keys, Bytes: totals.Bytes, Expiring: totals.Expiring, MeanLife: totals.MeanLife}
	}
	return info
}

// processReading is kept for a second, so that a flood of INFO makes no system calls.
type processReading struct {
	session.Process
	at time.Time
}

var lastProcessReading atomic.Pointer[processReading]

func describeProcess() session.Process {
	if last := lastProcessReading.Load(); last != nil && time.Since(last.at) < time.Second {
		return last.Process
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	process := session.Process{
		ID: os.Getpid(), MemoryBytes: residentBytes(), UserTime: time.Duration(usage.Utime.Nano()), SystemTime: time.Duration(usage.Stime.Nano()),
	}
	lastProcessReading.Store(&processReading{process, time.Now()})
	return process
}

// residentBytes gives the Go runtime's memory where the system does not say, as on macOS.
func residentBytes() int {
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			return stat.ResidentMemory()
		}
	}
	total := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(total)
	return int(total[0].Value.Uint64())
}
