package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/history"
	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	// maxLogAnswerBytes bounds the entries in one answer to a continuous backup.
	maxLogAnswerBytes = 32 << 20
	// historyReportLife is how long a node reports the age of a continuous backup that no longer asks it anything.
	historyReportLife = 24 * time.Hour
)

// historyReport is what a continuous backup last said of its own age.
type historyReport struct {
	age time.Duration
	at  time.Time
}

// log is not paced as a copy is, since it carries no more than the leader already sends to each follower.
func (h *handler) log(w http.ResponseWriter, r *http.Request) {
	var request history.Request
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxCutRequestBytes)).Decode(&request); err != nil {
		http.Error(w, "read the request: "+err.Error(), http.StatusBadRequest)
		return
	}
	h.historyReport.Store(&historyReport{request.Age, time.Now()})
	ctx, cancel := context.WithTimeoutCause(r.Context(), history.MarkLimit, fmt.Errorf("its leader could not read it in %s", history.MarkLimit))
	defer cancel()
	var budget atomic.Int64
	budget.Store(min(request.Bytes, maxLogAnswerBytes))
	groups, answers := slices.Sorted(maps.Keys(request.After)), make([]history.Answer, len(request.After))
	var reading sync.WaitGroup
	for i, group := range groups {
		a := &answers[i]
		if a.Group = group; !h.Node.Topology().HasGroup(group) || group == api.CatalogID {
			a.Refusal = "there is no such group"
			continue
		}
		reading.Go(func() {
			var err error
			if a.Mark, a.Log, err = h.Node.ReadLog(ctx, cluster.GroupID(group), request.After[group], &budget); err != nil {
				a.Refusal = err.Error()
			}
		})
	}
	reading.Wait()
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = history.WriteAnswers(&stream{ctx: r.Context(), response: w}, answers) // the reader notices a stream that breaks off
}

// historyAge is zero unless a continuous backup has called lately.
func (h *handler) historyAge() time.Duration {
	if report := h.historyReport.Load(); report != nil && time.Since(report.at) < historyReportLife {
		return report.age + time.Since(report.at)
	}
	return 0
}

func (s scrape) history(age time.Duration) {
	if age != 0 {
		s.gauge("history_age_seconds", "How far back the latest moment is that a continuous backup can restore, as far as this node has heard.", age.Seconds())
	}
}
