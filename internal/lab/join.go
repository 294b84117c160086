package lab

import "fmt"

// NewJoiner returns a node that is given a seed and no cluster file, and so joins once it is started.
func (c *Cluster) NewJoiner(zone string, seed *Node) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.newNode(fmt.Sprint("n", len(c.nodes)), zone)
	if err != nil {
		return nil, err
	}
	n.ExtraFlags = []string{"--cluster=", "--seed", seed.HTTP, "--zone", zone, "--peer", n.Peer, "--client", n.Client, "--http", n.HTTP}
	c.nodes = append(c.nodes, n)
	return n, nil
}
