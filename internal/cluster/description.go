package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// Description is all that it takes to find a cluster and to be one of its nodes. A node keeps its own on
// disk, and gives it to the nodes that join and to the operator's commands. It holds no secret.
type Description struct {
	File     *Config
	Register Register
	// FileIsCopy says that File was read from a seed or a data directory, and not from a file that an operator keeps.
	FileIsCopy bool
}

// Config returns the file's settings with all the cluster's nodes. See Register.Merge.
func (d Description) Config() *Config {
	config := *d.File
	config.Nodes = d.Register.Merge(d.File.Nodes, d.FileIsCopy)
	return &config
}

type descriptionJSON struct {
	File string `json:"cluster_file"`
	Register
}

// MarshalJSON implements json.Marshaler.
func (d Description) MarshalJSON() ([]byte, error) {
	return json.Marshal(descriptionJSON{string(d.File.Marshal()), d.Register})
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
	register, err := Register{Cluster: read.Cluster}.With(read.Records)
	*d = Description{File: file, Register: register, FileIsCopy: true}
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
	d.File = d.FileInForce()
	return d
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

// AsFile returns what Description.Config gave, in a form that a cluster file can take. A founder that was
// forgotten stays, since the first placement depends on it, and gets addresses that lead nowhere.
func (c *Config) AsFile() *Config {
	file := *c
	file.Nodes = nil
	for _, n := range c.Nodes {
		if host := fmt.Sprintf("forgotten-%d.invalid", n.ID); n.Forgotten && !n.Added {
			n = n.At(Node{Peer: host + ":1", Client: host + ":2", HTTP: host + ":3"})
		}
		if !n.Forgotten || !n.Added {
			file.Nodes = append(file.Nodes, n)
		}
	}
	return &file
}
