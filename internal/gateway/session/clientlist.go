package session

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// Profile is what a session tells others of itself.
type Profile struct {
	Name, LastCommand                    string
	Library                              *compat.Library
	Protocol, Channels, Patterns, Shards int16
	InMulti, Blocked                     bool
}

// Client is one connection of the node.
type Client struct {
	Profile
	ID                  uint64
	User, Remote, Local string
	Age, Idle           time.Duration
	Commands            uint64
}

// Commands counts those that the client has sent.
func (s *Session) Commands() uint64 { return s.commandsRead }

// Profile is cheap enough to call after every use of the session.
func (s *Session) Profile() Profile {
	p := Profile{
		Name: s.name, Library: s.client.Library(), LastCommand: s.lastCommand,
		Protocol: int16(s.protocol), InMulti: s.inMulti(), Blocked: s.blocked != nil,
	}
	if s.subscriber != nil {
		channels, patterns, shards := s.subscriber.Counts()
		p.Channels, p.Patterns, p.Shards = int16(channels), int16(patterns), int16(shards)
	}
	return p
}

func (c Client) subscribes() bool { return c.Channels+c.Patterns+c.Shards > 0 }

func (c Client) flags() (flags string) {
	for i, set := range [...]bool{c.subscribes(), c.InMulti, c.Blocked} {
		if set {
			flags += "Pxb"[i : i+1]
		}
	}
	return cmp.Or(flags, "N")
}

func describeClients(clients []Client) []byte {
	var lines []byte
	for _, c := range clients {
		lines = fmt.Appendf(lines, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=0 sub=%d psub=%d ssub=%d cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s tot-cmds=%d\n",
			c.ID, c.Remote, c.Local, c.Name, c.Age/time.Second, c.Idle/time.Second, c.flags(), c.Channels, c.Patterns, c.Shards,
			cmp.Or(c.LastCommand, "NULL"), c.User, c.Protocol, c.Library.Name, c.Library.Version, c.Commands)
	}
	return resp.AppendBulk(nil, lines)
}

func (s *Session) listClients(args [][]byte) []byte {
	wanted, refusal := clientFilter(args[2:])
	if refusal != nil {
		return refusal
	}
	if !s.permits(args[0], Privileges(args)) || s.putOffAsSlow() { // there may be tens of thousands
		return nil
	}
	clients := slices.DeleteFunc(s.host.Clients(true), func(c Client) bool { return !wanted(c) })
	slices.SortFunc(clients, func(a, b Client) int { return cmp.Compare(a.ID, b.ID) })
	return describeClients(clients)
}

func clientFilter(options [][]byte) (wanted func(Client) bool, refusal []byte) {
	switch {
	case len(options) == 0:
		return func(Client) bool { return true }, nil
	case len(options) == 2 && is(options[0], "type"):
		kind := subcommand(options)
		if !slices.Contains([]string{"normal", "pubsub", "master", "replica", "slave"}, kind) {
			return nil, errorf("ERR Unknown client type '%.128s'", options[1])
		}
		return func(c Client) bool { return kind == "normal" && !c.subscribes() || kind == "pubsub" && c.subscribes() }, nil
	case len(options) < 2 || !is(options[0], "id"):
		return nil, replySyntax
	}
	ids := map[uint64]bool{}
	for _, text := range options[1:] {
		id, err := strconv.ParseUint(string(text), 10, 64)
		if ids[id] = true; err != nil {
			return nil, errorf("ERR Invalid client ID")
		}
	}
	return func(c Client) bool { return ids[c.ID] }, nil
}

// killClients takes an address alone, as the oldest form of the command does, or else filters that must all hold.
func (s *Session) killClients(args [][]byte) []byte {
	options, byAddress := args[2:], len(args) == 3
	if byAddress {
		options = [][]byte{[]byte("addr"), args[2], []byte("skipme"), []byte("no")}
	}
	filters, skipsSelf, refusal := killFilters(options)
	if refusal != nil {
		return refusal
	}
	if !s.permits(args[0], Privileges(args)) || s.putOffAsSlow() {
		return nil
	}
	wanted := func(c Client) bool {
		return !slices.ContainsFunc(filters, func(holds func(Client) bool) bool { return !holds(c) })
	}
	count := s.host.Kill(wanted)
	if !skipsSelf && slices.ContainsFunc(s.host.Clients(false), wanted) {
		s.quitting, count = true, count+1
	}
	switch {
	case !byAddress:
		return resp.AppendInt(nil, int64(count))
	case count == 0:
		return errorf("ERR No such client")
	}
	return replyOK
}

func killFilters(options [][]byte) (filters []func(Client) bool, skipsSelf bool, refusal []byte) {
	if len(options)%2 != 0 {
		return nil, false, replySyntax
	}
	for skipsSelf = true; len(options) > 0 && refusal == nil; options = options[2:] {
		var filter func(Client) bool
		switch value := string(options[1]); kv.Fold(options[0]) {
		case "id", "type":
			filter, refusal = clientFilter(options[:2])
		case "addr":
			filter = func(c Client) bool { return c.Remote == value }
		case "laddr":
			filter = func(c Client) bool { return c.Local == value }
		case "user":
			filter = func(c Client) bool { return c.User == value }
		case "name":
			filter = func(c Client) bool { return c.Name == value }
		case "maxage":
			seconds, err := strconv.ParseInt(value, 10, 64)
			if filter = func(c Client) bool { return int64(c.Age/time.Second) >= seconds }; err != nil || seconds <= 0 {
				refusal = errorf("ERR maxage should be greater than 0")
			}
		case "skipme":
			if skipsSelf = is(options[1], "yes"); !skipsSelf && !is(options[1], "no") {
				refusal = replySyntax
			}
			continue
		default:
			refusal = replySyntax
		}
		filters = append(filters, filter)
	}
	return filters, skipsSelf, refusal
}
