package system

// Valkey is a primary and its replicas, which all sync every write. A client waits, with WAITAOF, until a
// majority has done so, and reads at the primary. It is a baseline for cost. Nothing takes the
// primary's place, a read may show a write that no replica has, and a write cannot be retried safely.
type Valkey struct{ Redis }

func (v *Valkey) String() string { return "valkey(waitaof)" }

func (v *Valkey) Setup(nodes []*Node, groups int, dir string) error {
	err := v.Redis.Setup(nodes, groups, dir)
	v.syncedReplicas = len(nodes) / 2
	return err
}

func (v *Valkey) Argv(n *Node, firstBoot bool) []string {
	return append(v.Redis.Argv(n, firstBoot), "--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0")
}
