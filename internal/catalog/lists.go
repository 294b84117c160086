package catalog

import (
	"fmt"
	"strconv"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

// Enough is how many of the catalog's voters must hold a record, and how many must answer a census. Any
// two such sets share more voters than a group with the given number of replicas may lose.
func Enough(voters, replicas int) int { return (voters + (replicas-1)/2 + 2) / 2 }

// listsKey names the sorted set of a group's lists. The score is a list's index, so a write that comes late hides no newer one.
func listsKey(g cluster.GroupID) string { return "list:" + strconv.Itoa(int(g)) }

// RecordList returns the command that records a list of a group's members.
func RecordList(g cluster.GroupID, members cluster.Members) []string {
	return []string{"ZADD", listsKey(g), strconv.FormatUint(members.Index, 10), string(wire.AppendMembers(nil, members))}
}

// ReadList returns the command that reads a group's newest list. ParseList takes its reply.
func ReadList(g cluster.GroupID) []string { return []string{"ZRANGE", listsKey(g), "-1", "-1"} }

// ParseList returns the list in the reply to ReadList. Its index is zero if none is recorded.
func ParseList(encoded []byte) (cluster.Members, error) {
	reply, err := ParseReply(encoded)
	if err != nil || len(reply.Elements) == 0 {
		return cluster.Members{}, err
	}
	r := wire.NewReader([]byte(reply.Elements[0].Text))
	members := r.Members()
	if err := r.Close(); err != nil {
		return cluster.Members{}, fmt.Errorf("a list in the catalog: %w", err)
	}
	return members, nil
}
