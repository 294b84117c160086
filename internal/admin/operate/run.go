package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	idlePause = 200 * time.Millisecond
	// reminderGap is how long the output may stay silent.
	reminderGap = 5 * time.Second
)

// Nodes is the part of an *api.Client that an Operator uses.
type Nodes interface {
	Survey(context.Context, *cluster.Config) *api.Survey
	Take(ctx context.Context, leader cluster.Node, step api.Step) error
}

// Operator drives a cluster to a goal.
type Operator struct {
	Nodes   Nodes
	Cluster *cluster.Config
	// Parallel is the most groups to be part of the way through a move at once.
	Parallel int
	// Patience is how long to go on with no step taken and no data being copied.
	Patience time.Duration
	// Progress gets a line for each step, and now and then what is awaited.
	Progress io.Writer
}

// Run takes steps until the goal is met.
func (o Operator) Run(ctx context.Context, goal Goal) error {
	lastProgress, lastLine := time.Now(), time.Now()
	moved := newHandovers()
	for ctx.Err() == nil {
		survey := o.Nodes.Survey(ctx, o.Cluster)
		if err := cmp.Or(survey.CheckLevel(level.Newest), survey.CheckGroups()); err != nil {
			return err
		}
		tasks, err := goal(survey)
		if err != nil || len(tasks) == 0 {
			return err
		}
		if err := cmp.Or(checkJoiners(survey, tasks), moved.review(survey, tasks)); err != nil {
			return err
		}
		round := o.work(ctx, survey, tasks)
		if round.denied != nil {
			return round.denied
		}
		moved.note(survey, round.taken)
		for _, step := range round.taken {
			fmt.Fprintf(o.Progress, "[%d to go] %s\n", len(tasks), step)
		}
		if len(round.taken) > 0 {
			lastProgress, lastLine = time.Now(), time.Now()
			continue
		}
		if round.copying {
			lastProgress = time.Now()
		}
		if time.Since(lastProgress) > o.Patience {
			return fmt.Errorf("stopped after %s without progress, with %d to go: %s. Run the command again to resume", o.Patience, len(tasks), round.obstacle)
		}
		if time.Since(lastLine) > reminderGap {
			fmt.Fprintf(o.Progress, "[%d to go] waiting: %s\n", len(tasks), round.obstacle)
			lastLine = time.Now()
		}
		time.Sleep(idlePause)
	}
	return errors.New("interrupted; the cluster is safe as it stands. Run the command again to resume")
}

// outcome is what came of one round of work.
type outcome struct {
	taken    []api.Step
	copying  bool
	obstacle string
	denied   error
}

// work takes, side by side, the steps of the tasks that are due.
func (o Operator) work(ctx context.Context, survey *api.Survey, tasks []Task) outcome {
	tasks = due(tasks, o.Parallel)
	failures := make([]error, len(tasks))
	var taking sync.WaitGroup
	for i, task := range tasks {
		if task.Wait == "" {
			// A step is planned only for a leader that answered under a name in the file.
			leader, _ := o.Cluster.Named(survey.Group(task.Group).Leader)
			taking.Go(func() { failures[i] = o.Nodes.Take(ctx, leader, task.Step) })
		}
	}
	taking.Wait()

	var round outcome
	for i, task := range tasks {
		switch err := failures[i]; {
		case errors.Is(err, api.ErrDenied):
			round.denied = err
		case err != nil:
			round.obstacle = fmt.Sprintf("%s: refused: %v", task.Step, err)
		case task.Wait == "":
			round.taken = append(round.taken, task.Step)
		case round.obstacle == "":
			round.obstacle = fmt.Sprintf("%s: %s", api.GroupName(task.Group), task.Wait)
		}
		round.copying = round.copying || task.Copying
	}
	return round
}

// due drops the tasks that would begin a move while too many are under way.
func due(tasks []Task, parallel int) []Task {
	var chosen []Task
	for _, task := range tasks {
		if task.Begun {
			chosen = append(chosen, task)
		}
	}
	room := parallel - len(chosen)
	for _, task := range tasks {
		switch {
		case task.Begun:
		case task.Wait != "":
			chosen = append(chosen, task)
		case room > 0:
			chosen = append(chosen, task)
			room--
		}
	}
	return chosen
}
