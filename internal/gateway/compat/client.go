package compat

import (
	"bytes"
	"cmp"
)

// Client is what one client has shown of itself. RESET does not undo that. The zero value is ready.
type Client struct {
	// Standalone says that it has asked for notices of maintenance, as only the plain one of ioredis's clients does.
	Standalone bool
	// UsesSlotMap says that it has asked for the map, or sent READONLY.
	UsesSlotMap bool
	// MayReadReplicas says that it has sent READONLY.
	MayReadReplicas bool

	named   bool // it has given its library's name
	habit   resendHabit
	library *Library // may be nil
	resends
}

// Library is what a client has said with CLIENT SETINFO. It never changes.
type Library struct{ Name, Version string }

var unknownLibrary Library

// Library is cheap enough to call for every command.
func (c *Client) Library() *Library { return cmp.Or(c.library, &unknownLibrary) }

// NoteName takes the name of the client's library. It keeps the text only if that is fit to show.
func (c *Client) NoteName(name []byte, fitToShow bool) {
	if c.named, c.habit = len(name) > 0, habitOf(name); fitToShow {
		c.library = &Library{string(name), c.Library().Version}
	}
}

// NoteVersion takes that library's version.
func (c *Client) NoteVersion(version []byte) { c.library = &Library{c.Library().Name, string(version)} }

// IsNamed reports whether the client has named any library.
func (c *Client) IsNamed() bool { return c.named }

// HasKnownResends reports whether Reword keeps the library's resends safe.
func (c *Client) HasKnownResends() bool { return c.habit != resendsNothing }

// MayLoseWatches reports whether the client is ioredis or redis-py.
func (c *Client) MayLoseWatches() bool { return c.habit.resendsSingly() }

// MayLoseWatchesAcrossSlots is true only of ioredis. redis-py's plain client loses none, and its cluster client keeps a transaction to one slot.
func (c *Client) MayLoseWatchesAcrossSlots() bool { return c.habit == scattersCommands }

// MayChangeNodes reports whether the client may be ioredis's cluster client.
func (c *Client) MayChangeNodes() bool { return c.habit == scattersCommands && !c.Standalone }

// IgnoresRedirects reports whether the client is surely ioredis's plain one.
func (c *Client) IgnoresRedirects() bool { return c.habit == scattersCommands && c.Standalone }

// NeedsStandbys reports whether the client's map should name the zone's other nodes as replicas, even those that are down.
// redis-py forgets every node that a map leaves out, and then has nowhere to go if those in it fail. It sends
// a replica nothing unless it has sent READONLY. ioredis forgets too, but asks replicas for socket.io's counts.
func (c *Client) NeedsStandbys() bool { return c.habit == resendsCommands && !c.MayReadReplicas }

// resendHabit is what a client library does by itself when part of a pipeline is refused.
type resendHabit uint8

const (
	resendsNothing resendHabit = iota // as far as we know
	// resendsPipelines sends a whole pipeline again if its first reply begins with
	// "TRYAGAIN " or "CLUSTERDOWN ", whatever became of the other commands. Its
	// full-duplex pipeliner resends any one command.
	resendsPipelines
	// resendsCommands sends a refused command again, although later ones have run. After
	// "CLUSTERDOWN " it sends the whole pipeline again, also the parts that ran at other nodes.
	resendsCommands
	// scattersCommands sends each refused command to a random node, so even commands that
	// were refused together lose their order. ioredis does so after CLUSTERDOWN too, with
	// commands that were sent one by one and not awaited. To us those look like a pipeline.
	scattersCommands
)

func (h resendHabit) resendsSingly() bool { return h == resendsCommands || h == scattersCommands }

// habitOf looks up the name that a library gives with CLIENT SETINFO. A suffix in
// brackets is the application's.
func habitOf(library []byte) resendHabit {
	switch name, _, _ := bytes.Cut(library, []byte("(")); string(name) {
	case "go-redis":
		return resendsPipelines
	case "redis-py":
		return resendsCommands
	case "ioredis":
		return scattersCommands
	}
	return resendsNothing
}
