package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/node"
)

// orderLimit is how long a node may take over an order that it must sync.
const orderLimit = 2 * reportLimit

// Hold gives an order to every node. It returns, by name, why any did not take it.
func (c *Client) Hold(ctx context.Context, nodes cluster.Nodes, order node.HoldOrder) (missed map[string]string) {
	_, missed = askAll(nodes, func(n cluster.Node) (any, error) { return nil, c.post(ctx, n, "/holds", order) })
	return missed
}

func (c *Client) post(ctx context.Context, n cluster.Node, path string, order any) error {
	ctx, cancel := context.WithTimeoutCause(ctx, orderLimit, fmt.Errorf("no answer in %s", orderLimit))
	defer cancel()
	text, err := json.Marshal(order)
	if err != nil {
		return err
	}
	body, err := c.call(ctx, n, http.MethodPost, path, text, c.password)
	if err != nil {
		return err
	}
	return body.Close()
}

// Repair is what healing does about one silent voter, in all the groups whose leaders say the same.
type Repair struct {
	Node   string     `json:"node"`
	State  heal.State `json:"state"`
	Due    bool       `json:"due"`
	Text   string     `json:"text"`
	Groups []int      `json:"groups"`
}

// String says in how many groups that is so, and what.
func (r Repair) String() string {
	where := fmt.Sprint(len(r.Groups), " groups")
	if len(r.Groups) == 1 {
		where = GroupName(r.Groups[0])
	} else if slices.Contains(r.Groups, CatalogID) {
		where += ", the catalog among them"
	}
	return fmt.Sprintf("in %s: %s", where, r.Text)
}

// Repairs gathers the leaders' reports on silent voters.
func (s *Survey) Repairs() (repairs []Repair) {
	places := map[string]int{}
	for _, status := range s.Answers() {
		for _, report := range status.Healing {
			i, seen := places[report.Text]
			if !seen {
				i, places[report.Text] = len(repairs), len(repairs)
				repairs = append(repairs, Repair{Node: report.Node, State: report.State, Text: report.Text})
			}
			repairs[i].Due, repairs[i].Groups = repairs[i].Due || report.Due, append(repairs[i].Groups, report.Group)
		}
	}
	for _, repair := range repairs {
		slices.Sort(repair.Groups)
	}
	return repairs
}

// Holds lists the holds that any node knows of, each with the latest end that any gives it.
func (s *Survey) Holds() (holds heal.Holds) {
	var all heal.Holds
	for _, status := range s.Answers() {
		all = append(all, status.Holds...)
	}
	slices.SortStableFunc(all, func(a, b heal.Hold) int { return a.Until.Compare(b.Until) })
	for _, hold := range all {
		holds = holds.With(hold)
	}
	return holds
}

// DescribeHold says what a hold does, in one sentence.
func DescribeHold(h heal.Hold) string {
	switch h.Purpose {
	case heal.Drained:
		return fmt.Sprintf("%s was drained. While it holds no replica it is no spare and gets no new group, until `holdfast hold --release %[1]s`.", h.Subject())
	case heal.Moving:
		return fmt.Sprintf("Healing leaves %s alone while a command moves its replicas.", h.Subject())
	}
	return fmt.Sprintf("Healing is on hold for %s until %s UTC.", h.Subject(), h.Until.UTC().Format(time.DateTime))
}
