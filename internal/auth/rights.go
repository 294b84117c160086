package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Rights is a set of things that a user may do.
type Rights uint32

// No right implies another.
const (
	// Read allows the commands that read keys by name, WATCH and DBSIZE.
	Read Rights = 1 << iota
	// Write allows the commands that change keys by name.
	Write
	// Scan allows SCAN. It is apart from Read because the two together can copy all the data.
	Scan
	// Backup allows backups, and comparisons of replicas, which show their data.
	Backup
	// Operate allows changes of members and leaders, and profiles. FLUSHALL needs it and Write.
	Operate

	AllRights = Read | Write | Scan | Backup | Operate
)

var rightNames = []string{"read", "write", "scan", "backup", "operate"}

// Has reports whether all the needed rights are in the set.
func (r Rights) Has(needed Rights) bool { return r&needed == needed }

func (r Rights) String() string {
	var names []string
	for i, name := range rightNames {
		if r.Has(1 << i) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

func parseRights(names []string) (rights Rights, err error) {
	for _, name := range names {
		i := slices.Index(rightNames, name)
		if i < 0 {
			return 0, fmt.Errorf("there is no right %q; choose from %v", name, AllRights)
		}
		rights |= 1 << i
	}
	if rights.Has(Write) && !rights.Has(Read) {
		return 0, fmt.Errorf("give %q together with %q, since writes such as GETSET return values", Read, Write)
	}
	return rights, nil
}
