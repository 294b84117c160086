// Plan prints a cluster file of 600 nodes on 150 machines, in which busy groups share no machine.
// Each zone has 50 machines, of which the first five are large, and hold one of the three busiest groups each.
//
//	go run ./plan ZONE_A_HOST... ZONE_B_HOST... ZONE_C_HOST...
package main

import (
	"cmp"
	"fmt"
	"log"
	"math"
	"os"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

const groups, replicas, mostOnAMachine = 120, 5, 5

// A set is five machines that hold the same groups.
type set struct {
	hosts  []string
	groups int
	share  float64
}

func main() {
	if len(os.Args) != 151 {
		log.Fatal("name 150 hosts")
	}
	free := slices.Collect(slices.Chunk(os.Args[1:], 50))
	sets := make([]*set, 30)
	for s := range sets {
		sets[s] = new(set)
		for i := range replicas {
			zone := &free[(s*replicas+i)%3]
			sets[s].hosts, *zone = append(sets[s].hosts, (*zone)[0]), (*zone)[1:]
		}
	}
	share := shares()
	order := make([]int, groups)
	for g := range order {
		order[g] = g
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(share[b], share[a]) })
	var text [groups]string
	for _, g := range order {
		var best *set
		for s := g % 3; s < len(sets); s += 3 { // these have the group's mix of zones
			if room := sets[s].groups < mostOnAMachine && (s >= 3 || sets[s].groups == 0); room && (best == nil || sets[s].share < best.share) {
				best = sets[s]
			}
		}
		for i, host := range best.hosts {
			n, k := g*replicas+i, best.groups
			text[g] += fmt.Sprintf("\n[[node]]\nname = \"n%d\"\nzone = \"%c\"\npeer = \"%s:%d\"\nclient = \"%[3]s:%[5]d\"\nhttp = \"%[3]s:%[6]d\"\n", n, 'a'+n%3, host, 7100+k, 6400+k, 7200+k)
		}
		best.groups++
		best.share += share[g]
		best.hosts[0], best.hosts[3] = best.hosts[3], best.hosts[0] // so that its groups do not all lead on one machine
		log.Printf("group %d has %.1f%%, and its machines now %.1f%%", g, 100*share[g], 100*best.share)
	}
	fmt.Printf("groups = %d\n", groups)
	for _, nodes := range text {
		fmt.Print(nodes)
	}
}

// shares returns each group's part of the usual workload.
func shares() (share [groups]float64) {
	slots, sum := (&cluster.Config{Groups: groups}).FirstSlots(), 0.0
	for city := range 600 {
		weight := math.Pow(float64(city+1), -0.9)
		share[slots.GroupOf(cluster.Slot(fmt.Appendf(nil, "{city%d}", city)))] += weight
		sum += weight
	}
	for g := range share {
		share[g] /= sum
	}
	return share
}
