// Command interfaces times the ways of using Holdfast that the referee does not: pipelines, TLS,
// transactions, hashes, scripts, streams, messages and large values. It checks every answer.
//
//	go run ./bench/interfaces [-runs 3] [-loads PATTERN] PROGRAM...
//
// A program is a build of holdfast, or else valkey-server. The programs take turns, each as five fresh
// processes on loopback that hold five synced copies. It needs Linux, and an otherwise idle machine.
//
// Valkey's clients send WAITAOF after their writes. That promises less than Holdfast does: see docs/results.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var (
	runs     = flag.Int("runs", 3, "runs of each program under each load")
	pattern  = flag.String("loads", "", "run only the loads whose names match this")
	warming  = flag.Duration("warm", 10*time.Second, "how long a load runs before it is timed")
	duration = flag.Duration("time", 4*time.Second, "how long it is timed")
	port     = flag.Int("port", 17400, "the first of 15 ports that the servers use")
	profiles = flag.String("profiles", "", "keep in this directory a processor profile of each Holdfast node under each load")
)

// figures are those of one run.
type figures struct {
	perSecond float64
	cpu       float64 // microseconds of all five servers, for each operation
	p99       float64 // milliseconds, of a step
}

func main() {
	flag.Parse()
	if err := compare(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "interfaces:", err)
		os.Exit(1)
	}
}

func compare(programs []string) error {
	wanted, err := regexp.Compile(*pattern)
	if err != nil || len(programs) == 0 || *runs < 1 {
		return errors.Join(err, errors.New("give some programs, and at least one run; -h lists the flags"))
	}
	fmt.Println("| Load | Program | Operations a second | CPU µs for each | p99 of a step, ms |\n| --- | --- | --- | --- | --- |")
	for _, l := range loads {
		if !wanted.MatchString(l.name) {
			continue
		}
		results := make([][]figures, len(programs))
		for run := range *runs {
			for turn := range programs {
				i := (run + turn) % len(programs)
				f, err := measure(programs[i], l)
				if err != nil {
					return fmt.Errorf("%s under the load %s: %w", programs[i], l.name, err)
				}
				results[i] = append(results[i], f)
			}
		}
		for i, program := range programs {
			fmt.Printf("| %s | %s | %s | %s | %s |\n", l.name, program,
				spread(results[i], "%.0f", func(f figures) float64 { return f.perSecond }),
				spread(results[i], "%.1f", func(f figures) float64 { return f.cpu }),
				spread(results[i], "%.1f", func(f figures) float64 { return f.p99 }))
		}
	}
	return nil
}

// spread shows the median of a figure, and its range.
func spread(runs []figures, format string, figure func(figures) float64) string {
	var values []float64
	for _, f := range runs {
		values = append(values, figure(f))
	}
	slices.Sort(values)
	return fmt.Sprintf(format+" ("+format+"-"+format+")", values[len(values)/2], values[0], values[len(values)-1])
}

// measure runs a load on a fresh cluster. Each client takes its next step as soon as the last has been answered.
func measure(program string, l load) (figures, error) {
	c, err := start(program, l.overTLS)
	defer c.stop()
	if err != nil {
		return figures{}, err
	}
	var (
		timing, ended atomic.Bool
		clients       sync.WaitGroup
		waits         = make([][]time.Duration, l.clients)
		failures      = make([]error, l.clients)
	)
	for number := range l.clients {
		clients.Go(func() {
			u := &user{cluster: c, number: number}
			defer u.close()
			for step := l.begin(u); u.err == nil && !ended.Load(); {
				began := time.Now()
				if step(); timing.Load() {
					waits[number] = append(waits[number], time.Since(began))
				}
			}
			failures[number] = u.err
		})
	}
	time.Sleep(*warming)
	began, cpu := time.Now(), c.cpuTime()
	timing.Store(true)
	errProfile := c.profileOrWait(l.name)
	timing.Store(false)
	took, cpu := time.Since(began), c.cpuTime()-cpu
	ended.Store(true)
	clients.Wait()
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return figures{}, failures[i]
	}
	all := slices.Concat(waits...)
	if slices.Sort(all); len(all) == 0 {
		return figures{}, errors.New("no step ended in time")
	}
	operations := float64(len(all) * l.operations)
	return figures{operations / took.Seconds(), float64(cpu.Microseconds()) / operations, all[len(all)*99/100].Seconds() * 1000}, errProfile
}
