// Command table turns the referee's JSON reports into a Markdown table, with one
// row for each workload and system. Several runs show as "median / worst".
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/bench/referee/internal/report"
)

var columns = []struct {
	title string
	value func(*report.Report) report.Millis // for its formatting, whatever the unit
}{
	{"headline", func(r *report.Report) report.Millis { return r.Worst().Headline }},
	{"write p50", func(r *report.Report) report.Millis { return r.Worst().Writes.P50 }},
	{"read p99", func(r *report.Report) report.Millis { return r.Worst().Reads.P99 }},
	{"write p99", func(r *report.Report) report.Millis { return r.Worst().Writes.P99 }},
	{"assign p99", func(r *report.Report) report.Millis { return r.Worst().Assigns.P99 }},
	{"failed %", func(r *report.Report) report.Millis { return report.Millis(100 * r.Worst().FailedShare) }},
	{"freeze", func(r *report.Report) report.Millis { return r.Freeze }},
	{"leader changes", func(r *report.Report) report.Millis { return report.Millis(r.Leaders.MaxChanges) }},
	{"term growth", func(r *report.Report) report.Millis { return report.Millis(r.Leaders.MaxTermGrowth) }},
	{"attempts", func(r *report.Report) report.Millis { return report.Millis(r.Worst().Attempts) }},
}

func main() {
	var order []string
	rows := map[string][]*report.Report{}
	for _, path := range os.Args[1:] {
		r := new(report.Report)
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, r)
		}
		if err != nil {
			log.Fatalf("%s: %v", path, err)
		}
		key := r.Workload + r.System
		if rows[key] == nil {
			order = append(order, key)
		}
		rows[key] = append(rows[key], r)
	}
	titles := []string{"workload", "verdicts"}
	for _, c := range columns {
		titles = append(titles, c.title)
	}
	printRow(titles)
	printRow(slices.Repeat([]string{"---"}, len(titles)))
	for _, key := range order {
		printRow(cells(rows[key]))
	}
}

func cells(runs []*report.Report) []string {
	out := []string{runs[0].Workload, verdicts(runs)}
	for _, c := range columns {
		var values []report.Millis
		for _, r := range runs {
			values = append(values, c.value(r))
		}
		slices.Sort(values)
		out = append(out, strings.Join(slices.Compact([]string{values[len(values)/2].String(), values[len(values)-1].String()}), " / "))
	}
	return out
}

// verdicts is, for example, "3 ok, 1 saturated".
func verdicts(runs []*report.Report) string {
	count := map[string]int{}
	for _, r := range runs {
		count[r.Verdict]++
		if len(r.Servers.Unrecovered) > 0 {
			count["unrecovered"]++
		}
		if r.Referee.Saturated {
			count["saturated"]++
		}
	}
	var parts []string
	for _, word := range []string{"ok", "wrong", "undecided", "unrecovered", "saturated"} {
		if count[word] > 0 {
			parts = append(parts, fmt.Sprint(count[word], " ", word))
		}
	}
	return strings.Join(parts, ", ")
}

func printRow(cells []string) { fmt.Println("|", strings.Join(cells, " | "), "|") }
