package node

// SetSnapshotRate changes Options.SnapshotBytesPerSecond.
func (n *Node) SetSnapshotRate(bytesPerSecond int64) { n.transfers.SetRate(bytesPerSecond) }

// SetScrubRate changes Options.ScrubBytesPerSecond.
func (n *Node) SetScrubRate(bytesPerSecond int64) { n.store.SetScrubRate(bytesPerSecond) }
