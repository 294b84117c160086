package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"
)

// A staging plays one numbered case of a bug. It returns the bug's symptom, if that
// showed, apart from any other failure.
type staging func(number int, trace io.Writer) (symptom, err error)

// searchedCases is how many cases may hide an open bug. One that shows in half of all cases hides in
// so many about once in a billion changes of timing. A rarer one needs a better staging, or measureCases.
const searchedCases = 31

// searchSymptom is for the mark of an open bug. A change of timing draws all cases anew, so it names none.
// It plays them in order, in batches that double, until a batch shows the bug. It returns the symptoms of that
// whole batch, so that each is held to its ceiling. Any other failure ends the test.
func searchSymptom(t *testing.T, stage staging) error {
	skipUnlessUsualRun(t, stage)
	symptoms := make([]error, searchedCases)
	for first := 0; first < searchedCases && errors.Join(symptoms...) == nil; first = 2*first + 1 {
		runCases(t, first, first+1, 1, func(number int, _ io.Writer) error {
			symptom, err := stage(number, nil)
			if symptom != nil {
				symptoms[number] = fmt.Errorf("in case %d, %w", number, symptom)
			}
			return err
		})
		if t.Failed() {
			t.FailNow()
		}
	}
	return errors.Join(symptoms...)
}

// firstSymptom is for a bug that is fixed. It plays the named cases until one shows it. Any other failure ends the test.
func firstSymptom(t *testing.T, stage staging, named ...int) error {
	skipUnlessUsualRun(t, stage)
	for _, number := range named {
		symptom, err := stage(number, nil)
		if err != nil {
			t.Fatalf("case %d %v", number, err)
		}
		if symptom != nil {
			return fmt.Errorf("in case %d, %w", number, symptom)
		}
	}
	return nil
}

// skipUnlessUsualRun serves the flags: -cases lists the cases that show a bug, and -case traces one.
func skipUnlessUsualRun(t *testing.T, stage staging) {
	if *cases > 0 || *replay >= 0 {
		sweep(t, 1, 1, func(number int, trace io.Writer) error {
			symptom, err := stage(number, trace)
			return cmp.Or(err, symptom)
		})
		t.SkipNow() // the sweep has said what showed
	}
	if raceDetector() && os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skip("a run has one goroutine, so the race detector can only slow it")
	}
}

// measureCases is for a bug whose size varies so much by chance that no one case can hold it to a ceiling. It
// measures the first few cases, on all cores. The flags -case and -cases choose others, and list their measures.
func measureCases(t *testing.T, count int, measure func(number int, trace io.Writer) (float64, error)) []float64 {
	if *cases > 0 || *replay >= 0 {
		sweep(t, 1, 1, func(number int, trace io.Writer) error {
			size, err := measure(number, trace)
			fmt.Printf("case %d measures %.3g\n", number, size)
			return err
		})
		t.SkipNow()
	}
	if raceDetector() && os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skip("a run has one goroutine, so the race detector can only slow it")
	}
	sizes := make([]float64, count)
	runCases(t, 0, count, 1, func(number int, _ io.Writer) (err error) {
		sizes[number], err = measure(number, nil)
		return err
	})
	if t.Failed() {
		t.FailNow()
	}
	return sizes
}

func meanOf(sizes []float64) (mean float64) {
	for _, size := range sizes {
		mean += size / float64(len(sizes))
	}
	return mean
}

// healAndAudit ends a staging. Whatever was refused meanwhile, no answer may be wrong and no write lost.
func healAndAudit(c *Cluster, clients *Clients) error {
	c.HealLinks()
	for _, n := range c.nodes {
		n.SetDisk(HealthyDisk)
		n.Start()
	}
	c.ExpectRecovery(3 * SettleWithin)
	clients.Audit()
	return c.Err()
}

// probeFor sends each of the nodes a write of the first group at every gap, for a while, and
// describes the first that was not served.
func probeFor(c *Cluster, nodes []*Node, span, gap time.Duration) (symptom error) {
	var probes []*Call
	for end := c.now + span; c.now < end && c.Err() == nil; c.Run(gap) {
		probes = append(probes, c.Probe(0, nodes)...)
	}
	c.RunUntil(AnswerWithin, func() bool { return !slices.ContainsFunc(probes, func(p *Call) bool { return !p.Ended }) })
	for _, p := range probes {
		if !p.Served() {
			return fmt.Errorf("a write at %s at %.3f s got %q", p.Node.Name, p.BeganAt.Seconds(), p.Reply)
		}
	}
	return nil
}

// electionsSince counts the elections after the given number of events.
func electionsSince(c *Cluster, events int) (count int) {
	for _, e := range c.Events[events:] {
		if e.Kind == "elected" {
			count++
		}
	}
	return count
}
