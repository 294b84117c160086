package doctor

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/admin/api"
)

func (r *report) secrets() {
	keys, usual := r.classify(func(s *api.Status) string { return s.Keys.String() })
	r.eachReason(except(keys, usual), func(names []string, own string) {
		r.add("keys", "%s other cluster keys (%s) than the rest (%s); copy the newest key file to every node", r.nodesThat(names, "has", "have"), own, usual)
	})
	// A digest of users depends on the current key, so only nodes that share that can be compared.
	_, usualKey := r.classify(func(s *api.Status) string { return s.Keys.Current })
	users, usual := r.classify(func(s *api.Status) string {
		if s.Keys.Current != usualKey {
			return ""
		}
		return s.Secrets.Users
	})
	r.eachReason(except(users, usual), func(names []string, _ string) {
		r.add("users", "%s other users or passwords than the rest; copy the newest users file and password file to every node", r.nodesThat(names, "has", "have"))
	})
	notify, usual := r.classify(func(s *api.Status) string { return strconv.Quote(s.Notify) })
	r.eachReason(except(notify, usual), func(names []string, own string) {
		r.add("notifications", "%s notify_keyspace_events = %s, and the rest %s, so events depend on who leads; copy the newest cluster file to every node", r.nodesThat(names, "has", "have"), own, usual)
	})
	ignored, _ := r.classify(func(s *api.Status) string { return strings.Join(s.Secrets.Ignored, " and ") })
	r.eachReason(ignored, func(names []string, files string) {
		r.add("bad-file", "%s a bad edit of the %s, and may not start again: %s", r.nodesThat(names, "is ignoring", "are ignoring"), files, r.fileRefusals(names))
	})
}

// fileRefusals gives each reason for which some nodes have refused a file, once.
func (r *report) fileRefusals(names []string) string {
	var reasons []string
	for _, status := range r.Answers() {
		if slices.Contains(names, status.Node) {
			reasons = append(reasons, status.Secrets.IgnoredBecause...)
		}
	}
	slices.Sort(reasons)
	return cmp.Or(strings.Join(slices.Compact(reasons), "; "), "the log there says what is wrong")
}

// classify returns each answering node's class, by name, and the commonest class.
// It leaves out the nodes whose class is empty.
func (r *report) classify(classOf func(*api.Status) string) (classes map[string]string, commonest string) {
	classes, sizes := map[string]string{}, map[string]int{}
	for _, status := range r.Answers() {
		if class := classOf(status); class != "" {
			classes[status.Node] = class
			if sizes[class]++; sizes[class] > sizes[commonest] {
				commonest = class
			}
		}
	}
	return classes, commonest
}

func except(classes map[string]string, class string) map[string]string {
	maps.DeleteFunc(classes, func(_, own string) bool { return own == class })
	return classes
}
