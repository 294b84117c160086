// Command tradeoffs measures designs against each other on whole simulated
// clusters, in virtual time. It prints rows of tables; run.sh builds each design.
package main

import (
	"flag"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

var (
	label   = flag.String("label", "shipped", "the name of this design")
	quorum  = flag.Bool("quorum-reads", false, "confirm every read with a majority")
	noRelay = flag.Bool("no-relay", false, "use direct links only")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	switch flag.Arg(0) {
	case "promise":
		promise()
	case "stranded":
		stranded()
	default:
		for _, name := range flag.Args() {
			serve(name)
		}
	}
}

// seeds calls run with each of the seeds from 1, and returns the results in order.
func seeds[T any](count int, run func(sim.Options) T) []T {
	results, slots := make([]T, count), make(chan struct{}, 4)
	var runs sync.WaitGroup
	for i := range count {
		slots <- struct{}{}
		runs.Go(func() {
			results[i] = run(sim.Options{Seed: uint64(i + 1), LeaseReads: !*quorum, NoRelay: *noRelay})
			<-slots
		})
	}
	runs.Wait()
	return results
}

// serve measures 8 s of traffic from the first instant of a fault, for three
// seeds. The name is that of a fault, perhaps with "+large" for 16 KiB values.
func serve(name string) {
	faultName, isLarge := strings.CutSuffix(name, "+large")
	w, sum := dispatch, &tally{}
	if isLarge {
		w = large
	}
	for _, each := range seeds(3, func(o sim.Options) *tally {
		t := newTraffic(o, w)
		faults[faultName](t)
		t.begin(8 * time.Second)
		return t.finish()
	}) {
		sum.merge(each)
	}
	// read p50, p99; write p50, p99; kB and packets between zones a request; failed; leader changes
	fmt.Printf("| %s | %s | %v | %v | %s | %s | %d |\n", name, *label, sum.reads, sum.writes, sum.cost(), sum.failures(), sum.changes)
}
