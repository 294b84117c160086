package cluster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tarrow/holdfast/internal/textfile"
)

// NodeID numbers a node, from 1, and is never reused. Zero means no node. It is the node's
// position in the cluster file, until the catalog has a say: see Register.Merge.
type NodeID uint16

// GroupID numbers a consensus group, from 0.
type GroupID uint16

// Limits and defaults of the cluster file.
const (
	MaxNodes    = 4096
	MaxReplicas = 7

	DefaultReplicas        = 5
	DefaultElectionTimeout = 300 * time.Millisecond
	DefaultIDRetention     = 10 * time.Minute
	DefaultReplaceAfter    = 5 * time.Minute
)

// Node is one [[node]] of the cluster file.
type Node struct {
	ID     NodeID `toml:"-" json:"id"`
	Name   string `toml:"name" json:"name"`
	Zone   string `toml:"zone" json:"zone"`
	Peer   string `toml:"peer" json:"peer"`
	Client string `toml:"client" json:"client"`
	HTTP   string `toml:"http" json:"http"`
	// Host and Rack, if they are given, say what it shares with other nodes of its zone. A group's voters avoid sharing either.
	Host string `toml:"host,omitempty" json:"host,omitempty"`
	Rack string `toml:"rack,omitempty" json:"rack,omitempty"`
	// Spare marks an added node that may take the place of a dead one, while it has no other work.
	Spare bool `toml:"spare,omitempty" json:"spare,omitempty"`
	// Added marks a node that joined after the cluster's birth. It takes no
	// part in the first placement.
	Added bool `toml:"added,omitempty" json:"added,omitempty"`
	// Retired marks a node that is gone for good. No group may take it, and a replica
	// that has lost its disk does not wait to hear from it.
	Retired bool `toml:"retired,omitempty" json:"retired,omitempty"`
	// Forgotten marks a retired node that has given up its addresses too. Only the Register says so.
	Forgotten bool `toml:"-" json:"forgotten,omitempty"`
}

// Config is a checked cluster file. It is never changed once built.
type Config struct {
	// Groups is how many the cluster was born with. See GroupIDs for those that it has now.
	Groups          int
	Replicas        int
	ElectionTimeout time.Duration
	IDRetention     time.Duration
	Relay           bool
	// Redirect lets a sick node answer MOVED, so that cluster clients leave it at once and not at their next look at the
	// slot map. It is off because a plain client takes MOVED for an error. Turn it on if every client
	// is a cluster client. See journal/sick-nodes.md, which has what it gains.
	Redirect bool
	// YieldWhenSlow has a leader on a sick host hand over, which spares every client of its groups that host's delay.
	// It is off because promise 5 says that a leader with a majority stays. Turn it on
	// if latency matters more than that promise. See journal/sick-nodes.md.
	YieldWhenSlow bool
	// Notify has the groups that this node leads publish keyspace notifications. It is off because each then costs
	// a write to the outbox, and all pass through one group. Turn it on for the classes that clients need. See journal/notifications.md.
	Notify Events
	// ReplaceAfter is zero unless the file gives it. See ReplacesAfter.
	ReplaceAfter time.Duration
	// AddressesAsOf is the operator's word that the file's addresses are newer than the joins up to that revision of the register.
	// Marshal leaves it out, since the addresses in a copy never count.
	AddressesAsOf uint64
	Nodes
	// GroupRecords and MovedSlots are in no file. Description.Config fills them in.
	GroupRecords []GroupRecord
	MovedSlots   []SlotRange
}

// ReplacesAfter is how long a voter must be silent before a spare takes its place.
func (c *Config) ReplacesAfter() time.Duration { return cmp.Or(c.ReplaceAfter, DefaultReplaceAfter) }

// file is the TOML form of Config.
type file struct {
	Groups          int     `toml:"groups"`
	Replicas        int     `toml:"replicas"`
	ElectionTimeout string  `toml:"election_timeout"`
	IDRetention     string  `toml:"id_retention"`
	ReplaceAfter    *string `toml:"replace_after,omitempty"`
	Relay           bool    `toml:"relay"`
	Redirect        bool    `toml:"redirect,omitempty"`
	YieldWhenSlow   bool    `toml:"yield_when_slow,omitempty"`
	Notify          string  `toml:"notify_keyspace_events,omitempty"`
	AddressesAsOf   uint64  `toml:"addresses_as_of,omitempty"`
	Nodes           []Node  `toml:"node"`
}

// Load reads and checks the cluster file at path.
func Load(path string) (*Config, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	c, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return c, nil
}

// Parse checks the text of a cluster file.
func Parse(text []byte) (*Config, error) {
	f := file{
		Replicas:        DefaultReplicas,
		ElectionTimeout: DefaultElectionTimeout.String(),
		IDRetention:     DefaultIDRetention.String(),
		Relay:           true,
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f); err != nil {
		if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			line, _ := unknown.Errors[0].Position()
			return nil, fmt.Errorf("unknown setting %s in line %d\n%s", strings.Join(unknown.Errors[0].Key(), "."), line, unknown.String())
		}
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntax.Position()
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	timeout, errTimeout := parseDuration("election_timeout", f.ElectionTimeout, 50*time.Millisecond, 10*time.Second)
	retention, errRetention := parseDuration("id_retention", f.IDRetention, 10*time.Second, 7*24*time.Hour)
	c := &Config{
		Groups: f.Groups, Replicas: f.Replicas, Relay: f.Relay, Redirect: f.Redirect, YieldWhenSlow: f.YieldWhenSlow, Nodes: f.Nodes,
		ElectionTimeout: timeout, IDRetention: retention, AddressesAsOf: f.AddressesAsOf,
	}
	var errReplace, errNotify error
	c.Notify, errNotify = ParseEvents(f.Notify)
	if f.ReplaceAfter != nil {
		c.ReplaceAfter, errReplace = parseDuration("replace_after", *f.ReplaceAfter, max(3*time.Second, 10*timeout), 30*24*time.Hour)
	}
	for i, n := range c.Nodes {
		c.Nodes[i].Added = n.Added || n.Spare
	}
	if err := errors.Join(errTimeout, errRetention, errReplace, errNotify, c.checkSizes(), c.checkNodes()); err != nil {
		return nil, err
	}
	for i := range c.Nodes {
		c.Nodes[i].ID = NodeID(i + 1)
	}
	return c, nil
}

func parseDuration(name, text string, least, most time.Duration) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d < least || d > most {
		return 0, fmt.Errorf("%s is %q; give a duration from %s to %s", name, text, least, most)
	}
	return d, nil
}

func (c *Config) checkSizes() error {
	switch founders := len(c.Founders()); {
	case c.Groups < 1 || c.Groups > Slots:
		return fmt.Errorf("groups is %d; give a number from 1 to %d", c.Groups, Slots)
	case c.Replicas < 1 || c.Replicas > MaxReplicas:
		return fmt.Errorf("replicas is %d; give a number from 1 to %d", c.Replicas, MaxReplicas)
	case len(c.Nodes) > MaxNodes:
		return fmt.Errorf("there are %d nodes; the most is %d", len(c.Nodes), MaxNodes)
	case founders < c.Replicas:
		return fmt.Errorf("%d replicas need as many founding nodes, and there are %d; add a [[node]] or lower replicas", c.Replicas, founders)
	}
	return nil
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func (c *Config) checkNodes() error {
	taken := map[string]bool{}
	for i, n := range c.Nodes {
		if !plainName.MatchString(n.Name) || !plainName.MatchString(n.Zone) {
			return fmt.Errorf("node %d has name %q and zone %q; use 1 to 63 letters, digits, dots, dashes or underscores for each", i+1, n.Name, n.Zone)
		}
		for _, place := range []string{n.Host, n.Rack} {
			if place != "" && !plainName.MatchString(place) {
				return fmt.Errorf("node %s has the host or rack %q; use 1 to 63 letters, digits, dots, dashes or underscores", n.Name, place)
			}
		}
		if i > 0 && c.Nodes[i-1].Added && !n.Added {
			return fmt.Errorf("node %s follows an added node; mark it added = true too", n.Name)
		}
		for _, address := range []string{n.Peer, n.Client, n.HTTP} {
			if !validAddress(address) {
				return fmt.Errorf("node %s has the address %q; give peer, client and http as host:port", n.Name, address)
			}
		}
		for _, claim := range []string{"name " + n.Name, "UDP address " + n.Peer, "TCP address " + n.Client, "TCP address " + n.HTTP} {
			if taken[claim] {
				return fmt.Errorf("the %s is used twice; give node %s its own", claim, n.Name)
			}
			taken[claim] = true
		}
	}
	return nil
}

func validAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	number, errPort := strconv.ParseUint(port, 10, 16)
	return err == nil && errPort == nil && host != "" && number != 0
}

// Marshal returns a cluster file that parses back to c.
func (c *Config) Marshal() []byte {
	var replaceAfter *string
	if c.ReplaceAfter != 0 {
		replaceAfter = new(c.ReplaceAfter.String())
	}
	text, err := toml.Marshal(file{
		Groups: c.Groups, Replicas: c.Replicas, Relay: c.Relay, Redirect: c.Redirect, YieldWhenSlow: c.YieldWhenSlow, Nodes: c.Nodes,
		ElectionTimeout: c.ElectionTimeout.String(), IDRetention: c.IDRetention.String(), ReplaceAfter: replaceAfter, Notify: c.Notify.String(),
	})
	if err != nil {
		panic(err) // file holds only strings, numbers and booleans
	}
	return text
}

// Founders returns the nodes that the cluster was born with.
func (c *Config) Founders() []Node {
	for i, n := range c.Nodes {
		if n.Added {
			return c.Nodes[:i]
		}
	}
	return c.Nodes
}

// Identity is a digest of the settings that all nodes must agree on for their
// answers to be right. Addresses, the relay switch and added nodes are left
// out: they may change while the cluster runs.
type Identity [16]byte

// Identity returns the cluster's identity.
func (c *Config) Identity() Identity {
	h := sha256.New()
	fmt.Fprintf(h, "%d %d %d %d\n", c.Groups, c.Replicas, c.ElectionTimeout, c.IDRetention)
	for _, n := range c.Founders() {
		fmt.Fprintf(h, "%s %s\n", n.Name, n.Zone)
		if n.Host != "" || n.Rack != "" { // the first placement depends on them
			fmt.Fprintf(h, "host %s rack %s\n", n.Host, n.Rack)
		}
	}
	return Identity(h.Sum(nil))
}

// Extends reports why c cannot replace old on a running node, if it cannot.
func (c *Config) Extends(old *Config) error {
	if c.Identity() != old.Identity() {
		return errors.New("groups, replicas, election_timeout, id_retention and the founding nodes' hosts, racks, names and zones cannot change")
	}
	for _, was := range old.Nodes {
		if now, _ := c.Node(was.ID); now.Name != was.Name || now.Zone != was.Zone {
			return fmt.Errorf("node %s was removed, moved or renamed; nodes may only be appended", was.Name)
		}
	}
	return nil
}
