// Package join is how a node finds its cluster, and its own place in it, over the HTTP port of another node, the seed.
// It cannot use the links for that, since they admit only nodes that both ends know by name and ID.
//
// Each side proves that it has the cluster key. The seed has the catalog decide, and replies with a
// cluster.Description. Every step may be repeated, so a join that dies is finished by the same command.
// A node whose place is as its disk or its cluster file says needs no seed. journal/joining.md has the reasons.
//
// It imports admin/api, cluster, link and node.
package join
