package scenario

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
)

// Leadership is what happened to one group's lead during a run.
type Leadership struct {
	First string `json:"first_leader"`
	Last  string `json:"last_leader"`
	// Changes counts the new terms that were seen to have a leader, even the same
	// one. A lead too short to be seen still shows in TermGrowth.
	Changes    int    `json:"changes"`
	TermGrowth uint64 `json:"term_growth"`

	firstTerm, ledTerm uint64
}

// leaderWatch polls every node's status.
type leaderWatch struct {
	mu     sync.Mutex
	groups []Leadership
}

// watchLeaders returns once it has asked each node for the first time. Stop asks
// each a last time.
func watchLeaders(ctx context.Context, config *cluster.Config) (w *leaderWatch, stop func() []Leadership) {
	w = &leaderWatch{groups: make([]Leadership, config.Groups)}
	// Polling is work for the nodes, so a large cluster is asked less often.
	interval := max(250*time.Millisecond, time.Duration(config.Groups*config.Replicas)*time.Millisecond)
	watching, cancel := context.WithCancel(ctx)
	var first, last sync.WaitGroup
	first.Add(len(config.Nodes))
	for _, n := range config.Nodes {
		last.Go(func() {
			w.poll(ctx, n)
			first.Done()
			for more := true; more; w.poll(ctx, n) {
				more = lab.Sleep(watching, interval/2+rand.N(interval))
			}
		})
	}
	first.Wait()
	return w, func() []Leadership {
		cancel()
		last.Wait()
		return w.groups
	}
}

func (w *leaderWatch) poll(ctx context.Context, n cluster.Node) {
	replicas, _ := lab.Replicas(ctx, n.HTTP) // a node that is down has nothing to add
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range replicas {
		if r.Group >= 0 && r.Group < int(cluster.CatalogID) {
			w.groups = append(w.groups, make([]Leadership, max(0, r.Group+1-len(w.groups)))...) // it may have been added since
			w.groups[r.Group].observe(r)
		}
	}
}

func (l *Leadership) observe(r lab.Replica) {
	if r.Role == "leader" && r.Term > l.ledTerm {
		if l.First == "" {
			l.First, l.firstTerm = r.Leader, r.Term
		} else {
			l.Changes++
		}
		l.Last, l.ledTerm = r.Leader, r.Term
	}
	if l.First != "" && r.Term > l.firstTerm {
		l.TermGrowth = max(l.TermGrowth, r.Term-l.firstTerm)
	}
}

func (w *leaderWatch) changes() (total int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.groups {
		total += l.Changes
	}
	return total
}

// Usage is what a run cost. The nodes' figures need Linux's /proc.
type Usage struct {
	NodeCores float64 `json:"node_cores"`
	// LabCores went to the load generator and the proxy.
	LabCores    float64 `json:"lab_cores"`
	MicrosPerOp float64 `json:"node_cpu_us_per_op"`
	// Memory has a sample for each second.
	Memory []Memory `json:"memory"`
}

// Memory is the nodes' resident memory at one moment.
type Memory struct {
	TotalMB   int `json:"total_mb"`
	LargestMB int `json:"largest_mb"`
}

// peak returns the most that any node held in some samples.
func peak(samples []Memory) int {
	if len(samples) == 0 {
		return 0
	}
	return slices.MaxFunc(samples, func(a, b Memory) int { return a.LargestMB - b.LargestMB }).LargestMB
}

// thirds returns the peak of each third of the run.
func (u Usage) thirds() (first, second, last int) {
	third := len(u.Memory) / 3
	return peak(u.Memory[:third]), peak(u.Memory[third : 2*third]), peak(u.Memory[2*third:])
}

// watchUsage samples the nodes until ctx ends.
func watchUsage(ctx context.Context, nodes []*lab.Node) (u Usage) {
	start, labBefore := time.Now(), ownCPU()
	spent := map[int]float64{} // CPU seconds by process, so that restarts add up
	sample := func() (m Memory, total float64) {
		for _, n := range nodes {
			if stat, err := processStat(n.PID()); err == nil {
				megabytes := stat.ResidentMemory() >> 20
				m.TotalMB, m.LargestMB, spent[stat.PID] = m.TotalMB+megabytes, max(m.LargestMB, megabytes), stat.CPUTime()
			}
		}
		for _, seconds := range spent {
			total += seconds
		}
		return m, total
	}
	_, before := sample()
	for more := true; more; {
		more = lab.Sleep(ctx, time.Second)
		memory, after := sample()
		u.Memory, u.NodeCores = append(u.Memory, memory), (after-before)/time.Since(start).Seconds()
	}
	u.LabCores = float64(ownCPU()-labBefore) / float64(time.Since(start))
	return u
}

func processStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
