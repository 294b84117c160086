package core

import "github.com/tarrow/holdfast/internal/guard"

// SteadyRecord returns what the node should keep, about once a second, in memory that outlasts the process but not a boot.
func (c *Core) SteadyRecord() guard.SteadyRecord { return c.node.SteadyRecord() }

// RecallSteady takes the last SteadyRecord of an earlier process. Call it in the first turn.
func (c *Core) RecallSteady(r guard.SteadyRecord) { c.node.RecallSteady(r) }

// AcceptWall takes an operator's word that this node's wall clock is right.
func (c *Core) AcceptWall() { c.node.AcceptWall() }
