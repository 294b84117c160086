package core

import "github.com/tarrow/holdfast/internal/guard"

// SteadyRecord returns what the node should keep, about once a second, in memory that outlasts a crash but not a boot.
// A process that stops in good order should remove it, since that is how an operator says that the wall clocks are right.
func (c *Core) SteadyRecord() guard.SteadyRecord { return c.node.SteadyRecord() }

// RecallSteady takes the last SteadyRecord of an earlier process. Call it in the first turn.
func (c *Core) RecallSteady(r guard.SteadyRecord) { c.node.RecallSteady(r) }
