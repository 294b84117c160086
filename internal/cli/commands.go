// Package cli holds the flags and subcommands of the holdfast program, and nothing else.
// The lab includes them all, so that one program can be its nodes and their operator too.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tarrow/holdfast/internal/server"
	"github.com/tarrow/holdfast/internal/watcher"
)

// Commands are the subcommands that run a node, or look at or change a cluster.
type Commands struct {
	Keygen keygenCommand `cmd:"" group:"Run a node" help:"Write a new cluster key, the secret that nodes use to trust each other."`
	Init   initCommand   `cmd:"" group:"Run a node" help:"Prepare a founding node's data directory, once, when the cluster is created."`
	Serve  ServeCommand  `cmd:"" group:"Run a node" help:"Run a node until SIGTERM."`
	Vouch  vouchCommand  `cmd:"" group:"Run a node" help:"Declare that rebooted nodes' disks have lost nothing, so that they may vote at once."`

	Status  statusCommand  `cmd:"" group:"Look at a cluster" help:"Show nodes, groups, leaders and lag."`
	Doctor  doctorCommand  `cmd:"" group:"Look at a cluster" help:"Say in plain words what is wrong, if anything is."`
	History historyCommand `cmd:"" group:"Look at a cluster" help:"List changes of leader, each with its reason and evidence."`
	Slowlog slowlogCommand `cmd:"" group:"Look at a cluster" help:"List all nodes' latest slow commands, and where each spent its time."`
	Nodes   nodesCommand   `cmd:"" group:"Look at a cluster" help:"Print a cluster file that lists every node at its present addresses."`
	Slots   slotsCommand   `cmd:"" group:"Look at a cluster" help:"Show each group's slots, and the moves that are open."`
	Compare compareCommand `cmd:"" group:"Look at a cluster" help:"Compare the data of each group's replicas, and show any differences."`

	Add        addCommand        `cmd:"" group:"Change a cluster" help:"Give a new node its share of replicas."`
	Replace    replaceCommand    `cmd:"" group:"Change a cluster" help:"Move every replica of one node, live or dead, to another."`
	Drain      drainCommand      `cmd:"" group:"Change a cluster" help:"Spread a node's replicas over the other nodes."`
	Forget     forgetCommand     `cmd:"" group:"Change a cluster" help:"Forget a node that holds no replica and is gone for good."`
	MoveLeader moveLeaderCommand `cmd:"" group:"Change a cluster" help:"Make a given node the leader of a group."`
	MoveSlots  moveSlotsCommand  `cmd:"" group:"Change a cluster" help:"Move slots, with all their keys, to another group."`
	MendSlots  mendSlotsCommand  `cmd:"" group:"Change a cluster" help:"Give every slot one owner again, after a group has lost its part in a move."`
	Balance    balanceCommand    `cmd:"" group:"Change a cluster" help:"Spread the leaders evenly over the nodes and zones."`
	Rebalance  rebalanceCommand  `cmd:"" group:"Change a cluster" help:"Plan, and on request carry out, moves of slots that even out load and size."`
	Hold       holdCommand       `cmd:"" group:"Change a cluster" help:"Suspend healing for a node, a zone or the whole cluster."`
	Keep       keepCommand       `cmd:"" group:"Change a cluster" help:"Settle a dispute: name the copy of a group's data that is right."`

	AcceptClocks acceptClocksCommand `cmd:"" group:"Change a cluster" help:"Declare that the wall clocks are right, after they have jumped."`

	AddGroups   addGroupsCommand   `cmd:"" group:"Change a cluster" help:"Add groups, which have no slots at first."`
	RemoveGroup removeGroupCommand `cmd:"" group:"Change a cluster" help:"Move a group's slots to others, and remove it for good."`

	Upgrade  upgradeCommand  `cmd:"" group:"Change the program" help:"Say which nodes may now be restarted with this program."`
	Finalize finalizeCommand `cmd:"" group:"Change the program" help:"End an upgrade: turn on the new features. There is no rollback afterwards."`

	Key        keyCommand        `cmd:"" group:"Change secrets" help:"Change the cluster key, one round at a time."`
	Passgen    passgenCommand    `cmd:"" group:"Change secrets" help:"Write a new password, and print its hash for the users file."`
	CheckUsers checkUsersCommand `cmd:"" group:"Change secrets" help:"Check a users file before it is copied to the nodes, or try a command against it."`
	Users      usersCommand      `cmd:"" group:"Change secrets" help:"Show each user's passwords, and how much each is used."`

	Backup        backupCommand        `cmd:"" group:"Keep a copy" help:"Copy a live cluster's data, once or continuously."`
	Rewind        rewindCommand        `cmd:"" group:"Keep a copy" help:"Make a backup of any moment from a continuous backup's history."`
	Verify        verifyCommand        `cmd:"" group:"Keep a copy" help:"Check that a backup or a history is whole, without restoring it."`
	Restore       restoreCommand       `cmd:"" group:"Keep a copy" help:"Prepare a node of a new cluster from a backup."`
	RestoreGroups restoreGroupsCommand `cmd:"" group:"Keep a copy" help:"Restore lost groups from a backup, while the others serve."`
	RestoreTags   restoreTagsCommand   `cmd:"" group:"Keep a copy" help:"Put the keys of some hash tags back from a backup, while the others serve."`
	Salvage       salvageCommand       `cmd:"" group:"Keep a copy" help:"Make a backup from a replica's data that was set aside, by keep or as damaged."`

	Import importCommand `cmd:"" group:"Move in" help:"Copy the data of a live Redis or Valkey, or of RDB files, into a cluster."`

	Version versionCommand `cmd:"" help:"Print the version."`
}

// Main runs the subcommand that the arguments name, and exits if it fails.
func Main(name, description string, commands any) {
	watcher.Main()
	server.UseOneArena()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean end. A second one ends the process.
	context.AfterFunc(ctx, stop)

	parsed := kong.Parse(commands,
		kong.Name(name),
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	parsed.FatalIfErrorf(cmp.Or(checkDirectories(parsed), refuseURLs(parsed)))
	finish(parsed, parsed.Run())
}

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Println("holdfast", server.Version())
	return err
}
