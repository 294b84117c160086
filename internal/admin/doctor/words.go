package doctor

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// mostListed is how many names fit in a sentence.
const mostListed = 12

// list joins words as in "a, b and c".
func list(words []string) string {
	if len(words) > mostListed {
		words = append(slices.Clone(words[:mostListed-1]), fmt.Sprintf("%d more", len(words)-mostListed+1))
	}
	if len(words) < 2 {
		return strings.Join(words, "")
	}
	return strings.Join(words[:len(words)-1], ", ") + " and " + words[len(words)-1]
}

// agree picks the form of a word that goes with a count.
func agree(count int, one, many string) string {
	if count == 1 {
		return one
	}
	return many
}

// nodesThat starts a sentence about some nodes, with the verb in the form that
// fits. It says so if they are a whole zone.
func (r *report) nodesThat(names []string, one, many string) string {
	zone, zoneSize := r.Zones[names[0]], 0
	for _, other := range r.Zones {
		if other == zone {
			zoneSize++
		}
	}
	elsewhere := func(name string) bool { return r.Zones[name] != zone }
	if len(names) > 1 && len(names) == zoneSize && !slices.ContainsFunc(names, elsewhere) {
		return fmt.Sprintf("all of zone %s (%s) %s", zone, list(names), one)
	}
	return list(names) + " " + agree(len(names), one, many)
}

// groupsThat starts a sentence about some groups.
func groupsThat(ids []int, one, many string) string {
	if len(ids) == 1 {
		return fmt.Sprintf("group %d %s", ids[0], one)
	}
	var numbers []string
	for _, id := range ids {
		numbers = append(numbers, strconv.Itoa(id))
	}
	return fmt.Sprintf("%d groups (%s) %s", len(ids), list(numbers), many)
}

// roughly rounds a duration to the digits that a person cares about.
func roughly(d time.Duration) time.Duration {
	switch {
	case d >= 10*time.Second:
		return d.Round(time.Second)
	case d >= time.Second:
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Millisecond)
}
