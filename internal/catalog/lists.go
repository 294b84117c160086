package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// Enough is how many of the catalog's voters must hold a record, and how many must answer a census. Any
// two such sets share more voters than a group with the given number of replicas may lose.
func Enough(voters, replicas int) int { return (voters + (replicas-1)/2 + 2) / 2 }

// listsKey names the sorted set of a group's lists. The score is a list's index, so a write that comes late hides no newer one.
func listsKey(g cluster.GroupID) string { return listsPrefix + strconv.Itoa(int(g)) }

const listsPrefix = "list:"

// RecordList returns the command that records a list of a group's members.
func RecordList(g cluster.GroupID, members cluster.Members) []string {
	return []string{"ZADD", listsKey(g), strconv.FormatUint(members.Index, 10), string(wire.AppendMembers(nil, members))}
}

// ReadList returns the command that reads a group's newest list. ParseList takes its reply.
func ReadList(g cluster.GroupID) []string { return []string{"ZRANGE", listsKey(g), "-1", "-1"} }

// ParseList returns the list in the reply to ReadList. Its index is zero if none is recorded.
func ParseList(encoded []byte) (cluster.Members, error) {
	reply, err := ParseReply(encoded)
	if err != nil {
		return cluster.Members{}, err
	}
	return ListIn(reply)
}

// ListIn is ParseList for a reply that has been parsed.
func ListIn(reply resp.Reply) (cluster.Members, error) {
	if len(reply.Elements) == 0 {
		return cluster.Members{}, nil
	}
	r := wire.NewReader([]byte(reply.Elements[0].Text))
	members := r.Members()
	if err := r.Close(); err != nil {
		return cluster.Members{}, fmt.Errorf("a list in the catalog: %w", err)
	}
	return members, nil
}

// FindLists returns the request that finds the groups which have recorded a list. ParseFoundLists takes its reply.
func FindLists() kv.Request {
	request, _ := kv.PrepareScan(bytes.Fields([]byte("SCAN 0 COUNT 10000 MATCH "+listsPrefix+"*")), nil) // it is well formed
	return request
}

// ParseFoundLists returns the groups in the reply to FindLists, or an error if there may be others.
func ParseFoundLists(encoded []byte) (groups []cluster.GroupID, err error) {
	reply, err := ParseReply(encoded)
	if err != nil {
		return nil, err
	}
	if len(reply.Elements) != 2 || reply.Elements[0].Text != "0" {
		return nil, errors.New("the catalog has too many keys to list at once")
	}
	for _, key := range reply.Elements[1].Elements {
		g, err := strconv.ParseUint(strings.TrimPrefix(key.Text, listsPrefix), 10, 16)
		if err != nil {
			return nil, fmt.Errorf("a key of the catalog: %w", err)
		}
		groups = append(groups, cluster.GroupID(g))
	}
	return groups, nil
}
