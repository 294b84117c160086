package api

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

// Status is the reply to GET /status. It holds no keys, values or secrets.
type Status struct {
	node.Status
	Version string `json:"version"`
	// Uptime is how long the node has run, by its monotonic clock.
	Uptime time.Duration `json:"uptime_ns"`
	// Roster is the Roster of the cluster file that the node now uses.
	Roster  string        `json:"roster"`
	Clients gateway.Stats `json:"clients"`
	// Notify is that file's notify_keyspace_events.
	Notify  string  `json:"notify_keyspace_events,omitempty"`
	Secrets Secrets `json:"secrets"`
	// HistoryAge is how far back the latest moment is that a continuous backup can restore, or zero if none has called.
	HistoryAge time.Duration `json:"history_age_ns,omitempty"`
	// DroppedLogLines counts the lines that standard error was too slow for.
	DroppedLogLines uint64 `json:"dropped_log_lines,omitempty"`
}

// Secrets describes a node's passwords and certificate, and reveals none of them.
type Secrets struct {
	// Users is a digest of the users, rights and passwords in force, under the current cluster key.
	Users              string               `json:"users"`
	WrongPasswords     map[auth.Port]uint64 `json:"wrong_passwords"`
	CertificateExpires time.Time            `json:"certificate_expires,omitzero"`
	// Ignored names the files whose last edit was refused, as in "users file".
	Ignored []string `json:"ignored,omitempty"`
	// IgnoredBecause says what is wrong with each of those.
	IgnoredBecause []string `json:"ignored_because,omitempty"`
}

// Roster is a digest of a cluster file's settings and of all its nodes' names
// and zones. Two files with one roster mean the same node by each node ID.
func Roster(config *cluster.Config) string {
	digest := sha256.New()
	identity := config.Identity()
	digest.Write(identity[:])
	for _, n := range config.Nodes {
		fmt.Fprintln(digest, n.Name, n.Zone)
	}
	return hex.EncodeToString(digest.Sum(nil)[:8])
}

// Action is what a Step does.
type Action string

// The actions of a Step.
const (
	AddLearner Action = "add-learner"
	Promote    Action = "promote"
	Remove     Action = "remove"
	MoveLeader Action = "move-leader"
	RaiseLevel Action = "raise-level"
	// Keep settles a dispute. Any member of the group can take it.
	Keep Action = "keep"
	// ServeWithoutClaims ends the wait of a group that has gone back to an old log.
	ServeWithoutClaims Action = "serve-without-claims"
	// RaiseDirectory is about the node that is asked, and not about a group.
	RaiseDirectory Action = "raise-directory"
)

// Step is the body of POST /steps: one change to one group, made by its leader.
type Step struct {
	Group  int    `json:"group"`
	Action Action `json:"action"`
	// Node may be empty for MoveLeader, and then the leader picks the next.
	Node string `json:"node"`
	// MembersIndex names the list of members that the step was planned for.
	// The leader refuses the step if the list has changed since.
	MembersIndex uint64 `json:"members_index"`
	// Force lets a Remove leave the group with fewer voters than the cluster file's replicas,
	// and lets a RaiseLevel go on without the members that are out of contact.
	Force bool `json:"force,omitempty"`
	// Level is what to raise to.
	Level level.Level `json:"level,omitempty"`
	// Dispute is the number of the one that a Keep settles.
	Dispute uint64 `json:"dispute,omitempty"`
	// Founders is for FoundCatalog.
	Founders []string `json:"founders,omitempty"`
}

func (s Step) String() string {
	switch {
	case s.Action == RaiseLevel:
		return fmt.Sprintf("%s: raise to level %d", GroupName(s.Group), s.Level)
	case s.Action == Keep:
		return fmt.Sprintf("%s: keep the copy of %s", GroupName(s.Group), s.Node)
	case s.Action == AddLearner:
		return fmt.Sprintf("%s: add %s as a learner", GroupName(s.Group), s.Node)
	case s.Action == MoveLeader && s.Node == "":
		return fmt.Sprintf("%s: hand the lead over", GroupName(s.Group))
	case s.Action == MoveLeader:
		return fmt.Sprintf("%s: move the lead to %s", GroupName(s.Group), s.Node)
	}
	return fmt.Sprintf("%s: %s %s", GroupName(s.Group), s.Action, s.Node)
}
