package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/upgrade"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/server"
)

type upgradeCommand struct {
	clusterFlags
	// StartedBefore guides restarts that change no program, such as reboots for a new kernel.
	StartedBefore time.Time `xor:"direction" placeholder:"TIME" help:"Name the nodes that started before this time, such as 2027-01-10T14:00:00Z, whatever they run."`
	Back          bool      `xor:"direction" help:"Name the nodes that run this program, to be restarted with the previous one."`
	// SameLevel allows a way back after finalize. It is off because a program of a lower level could not start there.
	// Give it when the earlier program has the same newest level. See journal/bugs/U2-advice-after-finalize.md.
	SameLevel bool `help:"With --back: the previous program knows this one's newest level too, so it can start after finalize."`
	JSON      bool `name:"json" help:"Print JSON."`
}

func (*upgradeCommand) Help() string {
	return "Run this with the program that the nodes are to run: the new one to upgrade, or the old one to go back. " +
		"It changes nothing. Restart the nodes that it names, all together, and run it again. " +
		"While any data is in dispute, it allows only going back."
}

func (c *upgradeCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	asked := time.Now() // before the survey, so that its delay can make no node seem to have restarted
	wave, err := c.plan(client.Survey(ctx, config), asked, upgrade.Program{Version: server.Version(), Levels: level.Own()})
	switch {
	case err != nil:
		return err
	case c.JSON:
		if wave.Back && wave.Doubt != "" { // a script reads the JSON, and shows nobody the doubt
			fmt.Fprintf(os.Stderr, "warning: %s; see holdfast doctor\n", wave.Doubt)
		}
		return printJSON(wave)
	}
	return wave.Print(os.Stdout)
}

func (c *upgradeCommand) plan(s *api.Survey, asked time.Time, own upgrade.Program) (upgrade.Wave, error) {
	if !c.StartedBefore.IsZero() {
		return upgrade.RestartWave(s, asked.Sub(c.StartedBefore))
	}
	if c.Back {
		return upgrade.WaveBack(s, own, c.SameLevel)
	}
	return upgrade.NextWave(s, own)
}

type finalizeCommand struct {
	// Without lets an upgrade end while nodes are down; there is no figure for that. It is off because those
	// nodes may still have the older program. Give it for nodes that will be down for long. See journal/upgrades.md.
	Without []string `placeholder:"NODE" help:"Go on although these nodes do not answer. They must return with this program."`
	operationFlags
}

func (*finalizeCommand) Help() string {
	return "Raises every node and group to this program's newest level, which turns on its new commands and formats. " +
		"Older programs can then never run in this cluster again, so take a backup first. It is safe to " +
		"interrupt this command: run it again to resume."
}

func (c *finalizeCommand) Run(ctx context.Context) error {
	operator, client, err := c.operator(c.Without)
	if err != nil {
		return err
	}
	if err := upgrade.Finalize(ctx, client, operator, level.Newest, c.Without); err != nil {
		return err
	}
	_, err = fmt.Println("done: the cluster is at level", level.Newest)
	return err
}
