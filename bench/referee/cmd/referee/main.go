// Command referee runs one workload against one store, and prints a JSON report
// and then a summary line. See README.md.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/check"
	"github.com/tarrow/holdfast/bench/referee/internal/report"
	"github.com/tarrow/holdfast/bench/referee/internal/rig"
	"github.com/tarrow/holdfast/bench/referee/internal/system"
	"github.com/tarrow/holdfast/bench/referee/internal/workload"
)

// The exit codes. Package flag uses 2 as well.
const (
	exitOK = iota
	exitWrong
	exitCouldNotRun
	exitUndecided
	exitMissedBar
)

type config struct {
	system, bin, out string
	seed             int64
	rate             float64
	holdfast         system.Holdfast
	etcd             system.Etcd
	redis            system.Redis
	rig              rig.Options
	bar              report.Bar
}

func parseFlags() *config {
	c := new(config)
	flag.StringVar(&c.system, "system", "holdfast", "holdfast, etcd, valkey or redis")
	flag.StringVar(&c.bin, "bin", "", "server binary (default: holdfast, etcdnode, valkey-server or redis-server, beside the referee or on PATH)")
	flag.StringVar(&c.out, "out", "", "write the JSON report to this file, not to standard output")
	flag.Int64Var(&c.seed, "seed", 0, "replace the workload's seed")
	flag.Float64Var(&c.rate, "rate", 0, "replace the workload's rate")

	flag.BoolVar(&c.holdfast.Relay, "relay", true, "holdfast: the cluster file's relay setting")
	flag.Func("setting", "holdfast: one more line for the cluster file; may be repeated", func(line string) error {
		c.holdfast.Settings += line + "\n"
		return nil
	})
	flag.IntVar(&c.etcd.HeartbeatMs, "etcd-heartbeat-ms", 30, "etcd: heartbeat interval (etcd's own default is 100)")
	flag.IntVar(&c.etcd.ElectionMs, "etcd-election-ms", 300, "etcd: election timeout (etcd's own default is 1000)")
	flag.BoolVar(&c.etcd.Markers, "etcd-once", true, "etcd: guard writes with a request-ID key, so that ambiguous ones can be retried")
	flag.BoolVar(&c.etcd.Multiplex, "etcd-mux", true, "etcd: share one connection from each zone to each node, like the stock client")
	flag.BoolVar(&c.redis.LocalReads, "redis-local-reads", true, "redis: read from the replica in the client's zone")

	flag.BoolVar(&c.rig.Direct, "direct", false, "run on loopback, with no switch and no delays")
	flag.IntVar(&c.rig.Closed, "closed", 0, "ignore the rate and keep this many requests in flight")
	flag.IntVar(&c.rig.Switch.Threads, "switch-threads", 0, "threads of the packet switch (default: 3 to 6, by cluster size)")
	flag.BoolVar(&c.rig.Switch.InOrder, "in-order", false, "jitter delays packets like a queue, and never reorders them")
	flag.StringVar(&c.rig.LogDir, "logs", "", "keep the servers' logs in this directory")
	flag.DurationVar(&c.rig.Settle, "settle", time.Minute, "time allowed after healing for the final reads, and again for catching up")
	flag.DurationVar(&c.rig.CheckTimeout, "check-timeout", time.Minute, "time allowed for checking the history")

	flag.DurationVar(&c.bar.P99, "max-p99", -1, "bar: p99 of reads, of writes and of assigns, over the run and in faults")
	flag.DurationVar(&c.bar.Headline, "max-headline", -1, "bar: p99 of writes in faults, for the worst group and client zone")
	flag.DurationVar(&c.bar.Freeze, "max-freeze", -1, "bar: longest freeze")
	flag.Float64Var(&c.bar.Failed, "max-failed", -1, "bar: failed share (0 to 1), over the run and in faults")
	flag.IntVar(&c.bar.LeaderChanges, "max-leader-changes", -1, "bar: leader changes in any one group")
	flag.IntVar(&c.bar.ExtraLeaderChanges, "max-extra-leader-changes", -1, "bar: the same, beyond needed_leader_changes")
	flag.IntVar(&c.bar.Unrecovered, "max-unrecovered", -1, "bar: nodes that are down or behind after healing")
	flag.Float64Var(&c.bar.ZoneBytes, "max-zone-bytes", -1, "bar: bytes sent between zones for each request served, over the run")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: referee [flags] WORKLOAD.json")
		flag.PrintDefaults()
	}
	if flag.Parse(); flag.NArg() != 1 {
		flag.Usage()
		os.Exit(exitCouldNotRun)
	}
	return c
}

func main() {
	r, err := run(parseFlags())
	if err != nil {
		fmt.Fprintln(os.Stderr, "referee:", err)
		os.Exit(exitCouldNotRun)
	}
	fmt.Println(r.Summary())
	switch {
	case r.Verdict == check.Wrong:
		os.Exit(exitWrong)
	case r.Verdict == check.Undecided:
		os.Exit(exitUndecided)
	case len(r.MissedBar) > 0:
		os.Exit(exitMissedBar)
	}
}

func run(c *config) (*report.Report, error) {
	w, err := workload.Load(flag.Arg(0))
	if err != nil {
		return nil, err
	}
	if c.seed != 0 {
		w.Seed = c.seed
	}
	if c.rate > 0 {
		w.Rate = c.rate
	}
	sys, err := c.chooseSystem()
	if err != nil {
		return nil, err
	}
	// A collection in the referee would show as latency, so trade memory for fewer.
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	r, err := rig.Run(ctx, w, sys, c.rig)
	if err != nil {
		return nil, err
	}
	c.bar.Apply(r)
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return nil, err
	}
	if c.out != "" {
		return r, os.WriteFile(c.out, append(text, '\n'), 0o644)
	}
	_, err = fmt.Printf("%s\n", text)
	return r, err
}

func (c *config) chooseSystem() (sys system.System, err error) {
	switch c.system {
	case "holdfast":
		c.holdfast.Bin, err = c.findBinary("holdfast")
		return &c.holdfast, err
	case "etcd":
		c.etcd.Bin, err = c.findBinary("etcdnode")
		return &c.etcd, err
	case "valkey":
		valkey := new(system.Valkey)
		valkey.Bin, err = c.findBinary("valkey-server")
		return valkey, err
	case "redis":
		c.redis.Bin, err = c.findBinary("redis-server")
		return &c.redis, err
	}
	return nil, fmt.Errorf("unknown system %q", c.system)
}

func (c *config) findBinary(name string) (string, error) {
	if c.bin != "" {
		return exec.LookPath(c.bin)
	}
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return path, nil
		}
	}
	return exec.LookPath(name)
}
