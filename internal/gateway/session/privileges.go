package session

import (
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
)

// Privileges returns the rights that a command needs, beyond any to read or write its own keys and channels. An acl that allows the command does not give them.
func Privileges(args [][]byte) auth.Rights {
	name := kv.Fold(args[0])
	if spec := kv.Lookup(args[0]); name == "flushdb" || spec != nil && spec.Write && spec.WholeGroup() {
		return auth.Operate
	} else if len(args) > 1 {
		name += " " + subcommand(args)
	}
	switch name {
	case "client list", "client kill", "config set", "slowlog reset":
		return auth.Operate
	case "slowlog get", "slowlog explain": // they show others' keys and values
		return auth.Read | auth.Scan
	}
	return 0
}
