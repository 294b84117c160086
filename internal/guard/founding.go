package guard

// Overtaken counts the signs that another process has run under this node's name since this one started.
func (n *Node) Overtaken() uint64 { return n.overtaken }

// MadeByThisProcess says that the replica has only now been founded. What the disk is known to have lost so far was none of its own.
func (r *Recovery) MadeByThisProcess() { r.madeHere, r.overtaken = r.node.rolledBack, r.node.overtaken }
