package cluster

// Machine identifies the machine that a node runs on. A node that names no host has one to itself.
func (n Node) Machine() string {
	if n.Host == "" {
		return n.Name
	}
	return n.Zone + "/" + n.Host
}

// Crowding says how much a node would fail together with the given voters. It is zero if it shares
// no host or rack with them, and one shared host counts for more than any number of shared racks.
func (nodes Nodes) Crowding(n Node, voters []NodeID) (crowding int) {
	if n.Host == "" && n.Rack == "" {
		return 0
	}
	for _, id := range voters {
		switch other, _ := nodes.Node(id); {
		case id == n.ID || other.Zone != n.Zone:
		case n.Host != "" && other.Host == n.Host:
			crowding += 2 * MaxReplicas
		case n.Rack != "" && other.Rack == n.Rack:
			crowding++
		}
	}
	return crowding
}
