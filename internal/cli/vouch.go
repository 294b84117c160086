package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/operate"
)

// vouchFlags name either a running cluster or a stopped node, so none of them is required.
type vouchFlags struct {
	clusterFlags
	PasswordFile string `group:"For a running cluster" env:"HOLDFAST_PASSWORD_FILE" placeholder:"FILE" help:"Holds the nodes' password, or the password of --user."`
	User         string `group:"For a running cluster" default:"default" env:"HOLDFAST_USER" placeholder:"NAME" help:"A user of the nodes' users file."`
	// Yes ends the wait of every group that lacks trusted voters. It is off because vouching for an old disk can
	// lose writes. Give it once you know that the disks which the command lists are current. See journal/vouching.md.
	Yes bool `group:"For a running cluster" help:"Vouch for the disks. Without this, the command only says what it would do and what may be lost."`

	Name    string `group:"For a stopped node" and:"stopped" placeholder:"NAME" help:"The node's name."`
	Data    string `group:"For a stopped node" and:"stopped" placeholder:"DIR" help:"The node's data directory."`
	SealDir string `group:"For a stopped node" placeholder:"DIR" help:"The same as for serve."`
}

func (f vouchFlags) directory() directoryFlags {
	return directoryFlags{Cluster: f.Cluster, Name: f.Name, Data: f.Data, SealDir: f.SealDir}
}

// vouchForRunningNodes ends the wait of every group that lacks only seals.
func (c *vouchCommand) vouchForRunningNodes(ctx context.Context) error {
	if c.Torn || c.CurrentFile || c.SealDir != "" {
		return errors.New("--torn, --current-file and --seal-dir are for a stopped node; give its --name and --data too")
	}
	if c.PasswordFile == "" {
		return errors.New("give --password-file for a running cluster, or --name and --data for a stopped node")
	}
	config, client, err := privilegedFlags{c.clusterFlags, c.PasswordFile, c.User}.connect()
	if err != nil {
		return err
	}
	if c.AcceptLoss {
		return c.acceptLossOfOtherGroups(ctx, client, client.Survey(ctx, config))
	}
	plan := operate.PlanVouch(client.Survey(ctx, config))
	var failures []error
	if len(plan.Beyond) > 0 {
		failures = append(failures, fmt.Errorf("no word can help these groups, since most of their voters are absent, empty or known to be old: %s; "+
			"see `holdfast status`", operate.ListGroups(plan.Beyond)))
	}
	if len(plan.Helped) == 0 {
		fmt.Println("no group waits only for seals, so nothing was vouched for")
		return errors.Join(failures...)
	}
	if plan.Print(os.Stdout); !c.Yes {
		return errors.Join(append(failures, errors.New("nothing was changed; to give that word, run the command again with --yes"))...)
	}
	refusals := client.Vouch(ctx, config.Nodes, plan.Words)
	for _, name := range slices.Sorted(maps.Keys(refusals)) {
		failures = append(failures, fmt.Errorf("%s did not take the word: %s", name, refusals[name]))
	}
	if len(refusals) == 0 {
		fmt.Println("done: vouched; those groups now elect their leaders")
	}
	return errors.Join(failures...)
}

// acceptLossOfOtherGroups is for groups that went back, and wait for one that can be neither mended nor given up.
func (c *vouchCommand) acceptLossOfOtherGroups(ctx context.Context, client *api.Client, survey *api.Survey) error {
	waiting := slices.DeleteFunc(slices.Clone(survey.Groups), func(g api.Group) bool { return !g.AwaitsClaims })
	if len(waiting) == 0 {
		return errors.New("no group waits for another's slots; otherwise --accept-loss is for a stopped node, so give its --name and --data too")
	}
	for _, g := range waiting {
		fmt.Printf("group %d goes on without the groups that do not answer; if one returns with slots that it was given, writes to those are lost\n", g.ID)
		if !c.Yes {
			continue
		}
		leader, err := survey.Cluster.Named(g.Leader)
		if err == nil {
			err = client.Take(ctx, leader, api.Step{Group: g.ID, Action: api.ServeWithoutClaims, MembersIndex: g.MembersIndex})
		}
		if err != nil {
			return fmt.Errorf("group %d: %w; run the command again", g.ID, err)
		}
	}
	if !c.Yes {
		return errors.New("nothing was changed; to give that word, run the command again with --yes")
	}
	return nil
}
