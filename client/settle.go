package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/cluster"
)

// ErrNotApplied is how Settle says that a write was not applied, and now never will be.
var ErrNotApplied = errors.New("the write was not applied")

// Settle finds out what became of a Write that gave ErrUnknown. It returns the write's own reply if that ran, and
// otherwise keeps it from ever running, and gives ErrNotApplied. If it cannot tell, it gives ErrUnknown, and may be called
// again until the cluster's id_retention has passed. Any other command is returned as it is.
//
// A read is no substitute, because an attempt that had no reply may still be on its way.
func (c *Client) Settle(ctx context.Context, write *redis.Cmd) *redis.Cmd {
	args := slices.Clone(write.Args())
	if !errors.Is(write.Err(), ErrUnknown) || !isOneOf(args, "ONCE") {
		return write
	}
	// An ID belongs to the slot of the first key, which need not be the first argument.
	listed, _ := c.run(ctx, request{args: append([]any{"COMMAND", "GETKEYS"}, args[2:]...)})
	keys, err := listed.StringSlice()
	if err != nil || len(keys) == 0 {
		return write
	}
	r := request{args: args, slot: cluster.Slot([]byte(keys[0])), write: true}
	switch used, err := c.useUpID(ctx, r, keys[0]); {
	case err != nil:
		return write
	case !used:
		cmd := redis.NewCmd(ctx, args...)
		cmd.SetErr(ErrNotApplied)
		return cmd
	}
	if cmd, _ := c.run(ctx, r); isRecorded(cmd.Err()) {
		return cmd
	}
	return write
}

// useUpID sends a write that changes nothing under the ID of another, of whose keys one is given. Only one of the
// two can ever run. It reports whether the other has used the ID already.
func (c *Client) useUpID(ctx context.Context, other request, key any) (used bool, err error) {
	cmd, _ := c.run(ctx, request{args: append(other.args[:2:2], "LPOP", key, 0), slot: other.slot, write: true})
	switch err := cmd.Err(); {
	case answered(err), strings.HasPrefix(err.Error(), "WRONGTYPE "):
		return false, nil
	case strings.HasPrefix(err.Error(), "ERR request ID was already used"):
		return true, nil
	default:
		return false, err
	}
}

// isRecorded reports whether the reply under an ID that has been used is the command's own, and no refusal of this attempt.
func isRecorded(err error) bool {
	if answered(err) {
		return true
	}
	reply, fromNode := err.(redis.Error)
	if !fromNode || classify(err).retry {
		return false
	}
	word, rest, _ := strings.Cut(reply.Error(), " ")
	refusals := []string{"NOAUTH", "WRONGPASS", "NOPERM", "OOM", "EXPIRED", "CROSSSLOT", "NOSCRIPT"}
	return !slices.Contains(refusals, word) && !strings.HasPrefix(rest, "request ID")
}

// settleInTime is for a write in doubt whose last attempt got a final error. That speaks only of its own attempt.
func (c *Client) settleInTime(ctx context.Context, write *redis.Cmd) *redis.Cmd {
	failure := write.Err()
	write.SetErr(fmt.Errorf("%w: %w", ErrUnknown, failure))
	if _, fromNode := failure.(redis.Error); !fromNode {
		return write
	}
	settled := c.Settle(ctx, write)
	if settled.Err() == ErrNotApplied {
		settled.SetErr(failure)
	}
	return settled
}
