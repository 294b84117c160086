package doctor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

// Finding is one thing that is wrong.
type Finding struct {
	// Kind is one of a few fixed words, for programs to match.
	Kind string `json:"kind"`
	Text string `json:"text"`
}

const (
	looks = 3
	// lookGap is longer than an election, and lets the last look begin before the first has given up on a dead machine.
	lookGap = 700 * time.Millisecond
)

// Examine looks at a cluster a few times, and returns the latest findings of
// each kind that it saw more than once, and the state and traffic of the lines
// between zones. It takes under two seconds, even if some machines are dead, or
// about six if a link seems full.
func Examine(ctx context.Context, client *api.Client, config *cluster.Config) ([]Finding, []Line) {
	return confirmFull(ctx, func() ([]Finding, []Line) { return examineOnce(ctx, client, config) })
}

// confirmFull repeats an examination that finds a link full, and believes the first only if the second does too. A host
// that stutters for a moment makes its links seem full for longer than one examination takes.
func confirmFull(ctx context.Context, examine func() ([]Finding, []Line)) ([]Finding, []Line) {
	saysFull := func(f Finding) bool { return f.Kind == linkFull }
	findings, lines := examine()
	if !slices.ContainsFunc(findings, saysFull) {
		return findings, lines
	}
	select {
	case <-time.After(link.FullFor - lookGap): // what the middle look saw has then lapsed
		if later, laterLines := examine(); !slices.ContainsFunc(later, saysFull) {
			return later, laterLines
		}
	case <-ctx.Done():
	}
	return findings, lines
}

func examineOnce(ctx context.Context, client *api.Client, config *cluster.Config) ([]Finding, []Line) {
	// Nodes that answer at all do so at once, so a survey's start is its time.
	surveys, elapsed := client.SurveyRepeatedly(ctx, config, looks, lookGap), (looks-1)*lookGap
	first, latest := surveys[0], surveys[looks-1]
	r := &report{Survey: latest, findings: lasting(surveys)}
	r.replaying(first, elapsed)
	r.overload(first)
	r.slotsAstray(ctx, client)
	r.clientPorts(client.PingClientPorts(ctx, latest))
	return r.findings, Lines(first, latest, elapsed)
}

// lasting returns, newest survey first, the findings of each kind that shows in
// two surveys or more. Wording may differ between surveys, but the kind does not.
func lasting(surveys []*api.Survey) []Finding {
	sightings, newest := map[string]int{}, map[string]int{}
	diagnoses := make([][]Finding, len(surveys))
	for i, survey := range surveys {
		diagnoses[i] = Diagnose(survey)
		for _, finding := range diagnoses[i] {
			if at, seen := newest[finding.Kind]; !seen || at != i {
				sightings[finding.Kind]++
				newest[finding.Kind] = i
			}
		}
	}
	// A stutter makes lossy links seem full for a moment, and a full link is not called lossy. So other looks word what they saw too.
	for i, findings := range diagnoses {
		for _, finding := range findings {
			if sightings[linkFull] == 1 && newest[linkFull] != i {
				newest[finding.Kind] = i
			}
		}
	}
	kept := []Finding{}
	for i, findings := range slices.Backward(diagnoses) {
		for _, finding := range findings {
			if sightings[finding.Kind] > 1 && newest[finding.Kind] == i {
				kept = append(kept, finding)
			}
		}
	}
	return kept
}

// Diagnose returns what one survey shows to be wrong, the most urgent first.
func Diagnose(s *api.Survey) []Finding {
	r := &report{Survey: s}
	if len(s.Statuses) == 0 {
		r.unreachable() // and nothing else can be known
		return r.findings
	}
	r.disputes()
	r.foundings()
	r.refusals()
	r.programs()
	r.leaderless()
	r.unfinishedGroups()
	r.blocked()
	r.oldLoans()
	r.secrets() // before the links, which differing keys cut
	r.addresses()
	r.unreachable()
	r.sickHosts()
	r.links()
	r.disks()
	r.damage()
	r.jumps() // first, because the odd clocks out may then be the right ones
	r.clocks()
	r.recovering()
	r.seals()
	r.margins()
	r.lag()
	r.healing()
	r.membership()
	r.catalog()
	r.rosters()
	if len(r.findings) == 0 { // a fault may be why the leads moved, and is no time to move them back
		r.piledLeads()
	}
	r.history()
	r.hotGroups()
	r.fullSlots()
	r.floods()
	return r.findings
}

// report collects the findings about one survey.
type report struct {
	*api.Survey
	findings []Finding
}

func (r *report) add(kind, format string, args ...any) {
	r.findings = append(r.findings, Finding{Kind: kind, Text: fmt.Sprintf(format, args...)})
}
