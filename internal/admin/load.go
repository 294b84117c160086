package admin

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/gateway/slowlog"
	"github.com/tarrow/holdfast/internal/node"
)

// Measures is what a *node.Node tells only those who have the right.
type Measures interface {
	NotableKeys() node.NotableKeys
	SlotFigures(recent bool) node.SlotFigures
}

func (h *handler) notableKeys(w http.ResponseWriter, _ *http.Request) {
	writePrivately(w, h.Measures.NotableKeys())
}

func (h *handler) slotFigures(w http.ResponseWriter, r *http.Request) {
	writePrivately(w, h.Measures.SlotFigures(r.URL.Query().Get("recent") == "true"))
}

// Clients is the same for a *gateway.Gateway.
type Clients interface {
	Usage() gateway.Usage
	SlowCommands() []slowlog.Entry
}

func (h *handler) usage(w http.ResponseWriter, _ *http.Request) { writePrivately(w, h.Clients.Usage()) }

func (h *handler) slowCommands(w http.ResponseWriter, _ *http.Request) {
	writePrivately(w, h.Clients.SlowCommands())
}

func writePrivately(w http.ResponseWriter, report any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(report)
}

// hotSlotsScraped is how many of a node's hottest slots have metrics. They are labelled
// by rank, since a label for the slot could make 16,384 series in the course of a day.
const hotSlotsScraped = 3

func (s scrape) load(load node.LoadStatus) {
	for _, g := range load.Groups {
		of := s.with("group", strconv.Itoa(g.ID))
		const help = "Commands that this node has served for the group."
		of.with("kind", "read").counter("group_commands_total", help, g.TotalReads)
		of.with("kind", "write").counter("group_commands_total", help, g.TotalWrites)
		if g.Size == nil {
			continue
		}
		of.gauge("group_slots", "The slots of a group that this node leads.", float64(g.Size.Slots))
		of.gauge("group_keys", "The keys of a group that this node leads.", float64(g.Size.Keys))
		if g.Size.Measured {
			of.gauge("group_data_bytes", "The size of the keys and values of a group that this node leads.", float64(g.Size.Bytes))
		}
	}
	for i, hot := range load.HotSlots[:min(len(load.HotSlots), hotSlotsScraped)] {
		of := s.with("rank", strconv.Itoa(i+1))
		of.gauge("hot_slot", "The number of one of this node's hottest slots.", float64(hot.Slot))
		of.gauge("hot_slot_commands_per_second", "The recent load of that slot on this node.", hot.Total())
	}
}
