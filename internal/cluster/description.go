package cluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// Description is all that it takes to find a cluster and to be one of its nodes. A node keeps its own on
// disk, and gives it to the nodes that join and to the operator's commands. It holds no secret.
type Description struct {
	File     *Config
	Register Register
	// MovedSlots is what SlotTable.Moved gives.
	MovedSlots []SlotRange
	// FileIsCopy says that File was read from a seed or a data directory, and not from a file that an operator keeps.
	FileIsCopy bool
}

// Config returns the file's settings with all the cluster's nodes, groups and slots. See Register.Merge.
func (d Description) Config() *Config {
	config := *d.File
	config.Nodes = d.Register.asOf(d.File.AddressesAsOf).Merge(d.File.Nodes, d.FileIsCopy)
	config.GroupRecords, config.MovedSlots = d.Register.Groups, d.MovedSlots
	return &config
}

type descriptionJSON struct {
	File string `json:"cluster_file"`
	Register
	MovedSlots []SlotRange `json:"moved_slots,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (d Description) MarshalJSON() ([]byte, error) {
	return json.Marshal(descriptionJSON{string(d.File.Marshal()), d.Register, d.MovedSlots})
}

// UnmarshalJSON implements json.Unmarshaler, and checks what it reads.
func (d *Description) UnmarshalJSON(text []byte) error {
	var read descriptionJSON
	if err := json.Unmarshal(text, &read); err != nil {
		return err
	}
	file, err := Parse([]byte(read.File))
	if err != nil {
		return err
	}
	register, err := Register{Cluster: read.Cluster}.With(read.Since(0))
	*d = Description{File: file, Register: register, MovedSlots: read.MovedSlots, FileIsCopy: true}
	return err
}

// Admits reports whether another description may be of the same cluster. One with no File admits any.
func (d Description) Admits(other Description) bool {
	return d.File == nil || d.File.Identity() == other.File.Identity() && d.Register.Cluster.Admits(other.Register.Cluster)
}

// Updated returns the description with whatever is newer in another that it admits. An operator's own file stays.
func (d Description) Updated(other Description) Description {
	if d.File == nil || d.FileIsCopy {
		d.File, d.FileIsCopy = other.File, true
	}
	if d.Register.Cluster == 0 || other.Register.Revision > d.Register.Revision {
		d.Register = other.Register
	}
	d.File, d.MovedSlots = d.FileInForce(), d.File.FirstSlots().With(d.MovedSlots).With(other.MovedSlots).Moved()
	return d
}

// WithFile returns the description after an edit of the cluster file, or says why a running node cannot take that.
func (d Description) WithFile(file *Config) (Description, error) {
	next := Description{File: file, Register: d.Register, MovedSlots: d.MovedSlots}
	switch merged := next.Config(); {
	case file.Identity() != d.File.Identity():
		return d, file.Extends(d.File)
	case len(merged.Nodes) > MaxNodes:
		return d, fmt.Errorf("with the nodes that have joined, it makes more than %d", MaxNodes)
	default:
		return next, cmp.Or(merged.Extends(d.Config()), next.CheckFile())
	}
}

// CheckFile refuses a cluster file from which a node has been deleted. The register keeps the IDs
// of those that follow it, but one of them that lost its disk would take the wrong ID until it found a seed.
func (d Description) CheckFile() error {
	last := d.File.Nodes[len(d.File.Nodes)-1]
	lastRecord, _ := d.Register.Named(last.Name)
	for _, record := range d.Register.Records[:lastRecord.ID] {
		if _, err := d.File.Named(record.Name); err != nil && record.Joined == 0 {
			return fmt.Errorf("node number %d was %s, which the cluster file lacks although it lists %s; nodes may only be appended, "+
				"so put it back, even if it is retired", record.ID, record.Name, last.Name)
		}
	}
	return nil
}

// CheckPlace says why the addresses that the operator's file gives a node are passed over, if they are.
func (d Description) CheckPlace(name string) error {
	if d.File == nil || d.FileIsCopy {
		return nil
	}
	given, err := d.File.Named(name)
	if merged, _ := d.Config().Named(name); err != nil || merged.Forgotten || merged.SamePlace(given) {
		return nil
	}
	return fmt.Errorf("%s has left %s, so a cluster file that gives it is taken to be out of date; if the node has gone back there, "+
		"begin every node's file with the line addresses_as_of = %d", name, given.Peer, d.Register.Revision)
}

// FileInForce returns File, and if that is a copy, gives it the settings that the register has recorded.
func (d Description) FileInForce() *Config {
	if !d.FileIsCopy || len(d.Register.Records) == 0 || slices.Contains([]string{"", d.File.Settings()}, d.Register.Records[0].Settings) {
		return d.File
	}
	edited, err := Parse(bytes.Replace(d.File.Marshal(), []byte(d.File.Settings()), []byte(d.Register.Records[0].Settings), 1))
	if err != nil || edited.Extends(d.File) != nil {
		return d.File // they are a later program's
	}
	return edited
}

// Settings returns the part of a cluster file that comes before its nodes.
func (c *Config) Settings() string {
	short := *c
	short.Nodes = c.Nodes[:1]
	settings, _, _ := bytes.Cut(short.Marshal(), []byte("[[node]]"))
	return string(settings)
}

// AsFile returns what Description.Config gave, in a form that a cluster file can take. A node that was
// forgotten stays, so that each position is still an ID, and gets addresses that lead nowhere.
func (c *Config) AsFile() *Config {
	file := *c
	file.Nodes = slices.Clone(c.Nodes)
	for i, n := range c.Nodes {
		if host := fmt.Sprintf("forgotten-%d.invalid", n.ID); n.Forgotten {
			file.Nodes[i] = n.At(Node{Peer: host + ":1", Client: host + ":2", HTTP: host + ":3"})
		}
	}
	return &file
}
