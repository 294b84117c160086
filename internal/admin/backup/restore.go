package backup

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
)

// Restore does for one founding node of a new cluster what node.Init does, but
// with its groups' data from the backup in dir. Only those groups' files and
// the manifest need be there.
func Restore(o node.Options, dir string, progress io.Writer) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	groups, err := groupsOf(o, m)
	if err != nil {
		return err
	}
	for i, group := range groups {
		if err := verify(groupPath(dir, group), m.Groups[group], func(io.Reader) error { return nil }); err != nil {
			return err
		}
		fmt.Fprintf(progress, "[%d/%d] group %d: checksum matches\n", i+1, len(groups), group)
	}
	fmt.Fprintf(progress, "this is %s, begun at %s; every node must be given the same\n", m.founding(), m.Begun.Format(time.RFC3339))
	opened := 0
	return node.Restore(o, m.founding(), func(group cluster.GroupID) (io.ReadCloser, error) {
		opened++
		fmt.Fprintf(progress, "[%d/%d] group %d: loading %d bytes\n", opened, len(groups), group, m.Groups[group].Bytes)
		return os.Open(groupPath(dir, int(group)))
	})
}

// groupsOf lists the groups that the node founds.
func groupsOf(o node.Options, m *manifest) ([]int, error) {
	config, err := cluster.Load(o.ClusterFile)
	if err != nil {
		return nil, err
	}
	if config.Groups != len(m.Groups) {
		return nil, fmt.Errorf("the backup has %d groups and the cluster file has %d; set groups = %[1]d", len(m.Groups), config.Groups)
	}
	self, err := config.Named(o.Name)
	if err != nil {
		return nil, err
	}
	var groups []int
	for group, members := range config.FirstPlacement() {
		if members.Has(self.ID) {
			groups = append(groups, group)
		}
	}
	return groups, nil
}
