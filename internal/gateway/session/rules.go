package session

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

var replyRulesChanged = errorf("NOPERM the user's acl has changed since MULTI")

// keepsTo is permits for a user's rules. It leaves a command that is unknown to be refused for that.
func (s *Session) keepsTo(rules *kv.Rules, args [][]byte) bool {
	denial, name := rules.Check(args)
	if denial == kv.Allowed {
		return true
	}
	if own := findCommand(args[0]); own == nil && kv.Lookup([]byte(name)) == nil || own != nil && own.beforeAuth {
		return true
	}
	if sub := name + "|" + subcommand(append(args[:len(args):len(args)], nil)); kv.IsCategorized(sub) {
		name = sub
	}
	switch denial {
	case kv.DeniedCommand:
		s.refuse(args[0], errorf("NOPERM User %s has no permissions to run the '%s' command", s.credential.User(), name))
	case kv.DeniedKey:
		s.refuse(args[0], errorf("NOPERM No permissions to access a key"))
	default:
		s.refuse(args[0], errorf("NOPERM No permissions to access a channel"))
	}
	return false
}

// shown leaves out the bulk strings that a user may not see.
func shown(names [][]byte, shows func([]byte) bool) [][]byte {
	return slices.DeleteFunc(names, func(bulk []byte) bool {
		return !shows(bulk[slices.Index(bulk, '\n')+1 : len(bulk)-len("\r\n")])
	})
}

// shownOf is shown for an array.
func shownOf(array []byte, shows func([]byte) bool) []byte {
	names := shown(slices.Collect(resp.Elements(array)), shows)
	return append(resp.AppendArray(nil, len(names)), slices.Concat(names...)...)
}

// scanWithin is the task of a SCAN by a user that may have rules.
func (s *Session) scanWithin(rules *kv.Rules, data kv.Request) task {
	return func(r *request) {
		s.ask(r, nil, data, func(page []byte) {
			if rules.HidesKeys() && resp.ErrorWord(page) == nil {
				page = rules.ShownPage(&data, page)
			}
			s.finishTask(r, page)
		})
	}
}

// mayGoOn reports whether the user still has the right to a command that has blocked.
func (s *Session) mayGoOn(b *blocked) bool {
	grant := s.credential.Grant()
	if grant.Rules != nil {
		if denial, _ := grant.Rules.Check(slices.Collect(b.try.Words())); denial != kv.Allowed {
			return false
		}
	}
	return grant.Rights.Has(b.needs)
}
