// Holdfast-lab runs a cluster on one machine, breaks its links, disks and processes, and
// checks every answer. It also has all the subcommands of holdfast, and is its own nodes.
package main

import "github.com/tarrow/holdfast/internal/cli"

type commands struct {
	Demo  labDemoCommand  `cmd:"" group:"Try it out" help:"Assign trips through packet loss, a partition and a crash, and check every answer."`
	Up    labUpCommand    `cmd:"" group:"Try it out" help:"Run a local cluster until Ctrl-C."`
	Fault labFaultCommand `cmd:"" group:"Try it out" help:"Harm the cluster that up runs, or heal it."`
	Load  labLoadCommand  `cmd:"" group:"Try it out" help:"Send the dispatch load to a running cluster, and check every answer."`
	Check labCheckCommand `cmd:"" group:"Try it out" help:"Judge a load that ran as one process for each zone."`
	Sum   labSumCommand   `cmd:"" group:"Try it out" help:"Add up the figures of several senders' loads, each of which has checked its own answers."`
	List  labListCommand  `cmd:"" group:"Try it out" help:"List the named scenarios."`
	Run   labRunCommand   `cmd:"" group:"Try it out" help:"Run a scenario on a fresh cluster, and judge it by its pass marks."`
	Soak  labSoakCommand  `cmd:"" group:"Try it out" help:"Mix every fault at random under load, for 30 minutes unless told otherwise."`
	Node  labNodeCommand  `cmd:"" hidden:"" help:"Serve with a disk and a clock that the lab can break."`

	cli.Commands
}

func main() {
	cli.Main("holdfast-lab", "Run a Holdfast cluster on this machine, break it, and check its answers.", &commands{})
}
