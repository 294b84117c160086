// Merge prints the figures of one run, from the tallies of senders that each checked their own history.
//
//	go run ./merge TALLY.json...
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"

	"github.com/tarrow/holdfast/internal/lab/load"
)

func main() {
	var total *load.Tally
	var own []load.Latency
	for _, path := range os.Args[1:] {
		tally := new(load.Tally)
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, tally)
		}
		if err != nil {
			log.Fatal(err)
		}
		own = append(own, tally.Summarize().Headline)
		if total == nil {
			total = tally
		} else {
			total.Merge(tally)
		}
	}
	slices.Sort(own)
	s := total.Summarize()
	fmt.Printf("%d senders, %.0f a second, %d of %d failed; write p50 %v, p99 %v; worst %v (%s), median sender's %v; freeze %v; late %v; %v\n",
		len(own), s.Goodput, s.All.Failed, s.All.Count, s.Writes.P50, s.Writes.P99, s.Headline, s.HeadlineWhere, own[len(own)/2], s.Freeze, s.Lateness, s.Errors)
}
