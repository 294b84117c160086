package scenario

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/load"
	"github.com/tarrow/holdfast/internal/lab/rides"
)

// Scenario is one experiment.
type Scenario struct {
	Name string `yaml:"-"`
	Why  string
	// Like names the scenario that this one starts from. Its own settings
	// replace that one's field by field, and its lists replace whole lists.
	Like string

	Cluster  lab.Options
	Workload load.Workload
	Pace     load.Pace
	// Rides, if set, runs the dispatch example beside the workload, in group 0.
	Rides rides.Options
	// Rest is how long the cluster is left to compact, after the workload's stock has been stored.
	Rest time.Duration
	// Image names a directory that keeps the disks once the stock is stored. If it exists the run begins with those
	// disks, and must have the same nodes and stock. Runs share its tables, so none of them may corrupt a disk.
	Image string
	// UntilGone ends the fault window of a mass expiry or deletion with the keys, so that no calm seconds dilute its figures.
	UntilGone bool `yaml:"until-gone"`
	// Relative means that rates are multiples of the cluster's capacity, which a
	// closed loop measures first.
	Relative bool
	Faults   []Timed
	// Judged, if it has a length, is the only fault window, whenever the faults are in force.
	Judged Span
	// Chaos adds faults of every kind, drawn at random from the workload's seed.
	Chaos bool
	// Reshuffle keeps draining nodes and adding them back.
	Reshuffle bool
	Commands  []Command
	Pass      Marks
	// Control names the files of controls/ whose edits must make the scenario fail.
	Control []string
}

// Span is a part of a run.
type Span struct{ At, For time.Duration }

// Timed is a fault and when it happens. A zero For lasts until the load ends.
type Timed struct {
	At, For   time.Duration
	lab.Fault `yaml:",inline"`
}

//go:embed catalog/*.yaml
var catalog embed.FS

// Names lists the scenarios of the catalog.
func Names() []string {
	files, _ := fs.Glob(catalog, "catalog/*.yaml") // fails only for a bad pattern
	for i, file := range files {
		files[i] = strings.TrimSuffix(path.Base(file), ".yaml")
	}
	slices.Sort(files)
	return files
}

// Find returns the scenario with the given name, or the one in a .yaml file.
func Find(name string) (*Scenario, error) {
	text, err := catalog.ReadFile("catalog/" + name + ".yaml")
	if strings.HasSuffix(name, ".yaml") {
		text, err = os.ReadFile(name)
	}
	if err != nil {
		return nil, fmt.Errorf("no scenario %q: %w; holdfast-lab list names them", name, err)
	}
	var head struct{ Like string }
	s := &Scenario{Workload: load.Dispatch()}
	if yaml.Unmarshal(text, &head) == nil && head.Like != "" {
		if !slices.Contains(Names(), head.Like) {
			return nil, fmt.Errorf("scenario %s is like %q, which holdfast-lab list does not name", name, head.Like)
		}
		if s, err = Find(head.Like); err != nil {
			return nil, err
		}
	}
	s.Name = name
	return s, s.Amend(text)
}

// Amend replaces the settings that some YAML gives.
func (s *Scenario) Amend(text []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); err != nil {
		return fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	return nil
}

// Stretch gives the scenario a new duration, and moves its faults and surges in
// proportion.
func (s *Scenario) Stretch(duration time.Duration) {
	factor := float64(duration) / float64(s.Pace.Duration)
	scale := func(at, length *time.Duration) {
		*at, *length = time.Duration(float64(*at)*factor), time.Duration(float64(*length)*factor)
	}
	for i := range s.Faults {
		scale(&s.Faults[i].At, &s.Faults[i].For)
	}
	scale(&s.Judged.At, &s.Judged.For)
	for i := range s.Pace.Surges {
		scale(&s.Pace.Surges[i].At, &s.Pace.Surges[i].For)
	}
	for i := range s.Commands {
		scale(&s.Commands[i].At, new(time.Duration))
	}
	s.Pace.Duration = duration
}
