package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tarrow/holdfast/internal/admin/moves"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
)

type moveSlotsCommand struct {
	Slots string   `arg:"" optional:"" help:"The slots, such as 0-99,512."`
	Key   []string `sep:"none" placeholder:"KEY" help:"Also the slot of this key or hash tag, such as '{lisbon}'."`
	To    *int     `placeholder:"GROUP" help:"The group that is to serve them."`
	Rate  *float64 `placeholder:"MB" help:"Megabytes a second from each group, 64 by default. 0 is no limit."`
	Abort bool     `help:"End the moves that have any of these slots, and leave them where they are."`
	privilegedFlags
}

func (*moveSlotsCommand) Help() string {
	return "Clients are served while the slots are copied, and wait a moment at the end. " +
		"A move that has begun goes on if this command stops. Run it again to follow the move, or to finish what is left."
}

func (c *moveSlotsCommand) order() (order moves.Order, err error) {
	order = moves.Order{Slots: new(cluster.SlotSet)}
	switch {
	case c.Slots == "" && len(c.Key) == 0:
		return order, errors.New("name some slots, such as 0-99,512, or give --key")
	case c.Abort == (c.To != nil):
		return order, errors.New("give either --to with a group's number, or --abort")
	case c.Slots != "":
		if order.Slots, err = cluster.ParseSlots(c.Slots); err != nil {
			return order, err
		}
	}
	for _, key := range c.Key {
		slot := cluster.Slot([]byte(key))
		order.Slots.Add(slot, slot)
	}
	order.Rate, err = moveRate(c.Rate)
	return order, err
}

// moveRate turns the flag --rate, which may be absent, into bytes a second.
func moveRate(megabytes *float64) (int64, error) {
	const megabyte = 1e6
	switch {
	case megabytes == nil:
		return moves.DefaultRate, nil
	case *megabytes != 0 && !(*megabytes >= node.LeastMoveRate/megabyte && *megabytes <= node.MostMoveRate/megabyte):
		return 0, fmt.Errorf("--rate must be 0, or from %.1f to %.0f megabytes a second", node.LeastMoveRate/megabyte, node.MostMoveRate/megabyte)
	}
	return int64(*megabytes * megabyte), nil
}

func (c *moveSlotsCommand) Run(ctx context.Context) error {
	order, err := c.order()
	if err != nil {
		return err
	}
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	if c.Abort {
		return moves.Abort(ctx, client, config, order.Slots, os.Stdout)
	}
	order.To = *c.To
	if err := order.Run(ctx, client, config, os.Stdout); err != nil {
		return err
	}
	_, err = fmt.Printf("done: group %d serves %s\n", order.To, order.Slots)
	return err
}

type slotsCommand struct{ clusterFlags }

func (c *slotsCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	return moves.Show(ctx, client, config, os.Stdout)
}

type mendSlotsCommand struct {
	// AcceptLoss makes slots with no owner or two usable again. It is off because it deletes the older copy of a slot.
	// Give it once you have read what the command would do. See journal/bugs/M32-a-group-forgets-a-move.md.
	AcceptLoss bool `help:"Make the changes. A group that has an older copy of a slot deletes it."`
	// NoRestore lets the command go on beside an unfinished restore-groups. It is off because those slots then
	// stay empty. Give it only if that restore cannot be finished. See journal/switches.md.
	NoRestore bool `help:"Give up an unfinished restore-groups, and leave its slots empty."`
	privilegedFlags
}

func (c *mendSlotsCommand) Run(ctx context.Context) error {
	config, client, err := c.connect()
	if err != nil {
		return err
	}
	return moves.Mend(ctx, client, config, moves.Consent{Loss: c.AcceptLoss, NoRestore: c.NoRestore}, os.Stdout)
}
