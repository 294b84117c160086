package backup

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// layoutTTL is how long one answer serves the groups that fail together.
const layoutTTL = 50 * time.Millisecond

// layout follows the groups and nodes that are added or removed while a backup runs.
type layout struct {
	client *api.Client

	mu     sync.Mutex
	config *cluster.Config
	asked  time.Time
	// passed is the last survey that was found in order. Many groups share one.
	passed *api.Survey
}

// current returns the last that is known, if no node answers.
func (l *layout) current(ctx context.Context) *cluster.Config {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.asked) > layoutTTL {
		l.ask(ctx)
	}
	return l.config
}

func (l *layout) ask(ctx context.Context) {
	// The nodes that answer may have missed the latest groups.
	if config, err := l.client.Discover(ctx, l.config, nil); err == nil && len(config.GroupRecords) >= len(l.config.GroupRecords) {
		l.config, l.asked = config, time.Now()
	}
}

// check fails if the nodes have a level that this program lacks, or groups or members that the cluster file cannot account for.
func (l *layout) check(ctx context.Context, survey *api.Survey) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if survey == l.passed {
		return nil
	}
	unknown := survey.CheckGroups()
	if unknown != nil {
		l.ask(ctx)
		unknown = api.NewSurvey(l.config, survey.Statuses, survey.Unreachable).CheckGroups()
	}
	if err := cmp.Or(survey.CheckLevel(level.Newest), unknown); err != nil {
		return err
	}
	l.passed = survey
	return nil
}
