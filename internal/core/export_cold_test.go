package core

// ParkedReads counts the reads that wait for their data.
func (c *Core) ParkedReads() int { return c.cold.reads }
