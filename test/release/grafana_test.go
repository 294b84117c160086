//go:build release

package release

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

const prometheus = "127.0.0.1:9090"

func TestEveryQueryOfTheDashboardFindsNumbersInARealCluster(t *testing.T) {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	must(t, json.Unmarshal(read(t, source(t, "deploy/grafana.json")), &dashboard))
	c := labtest.Start(t, lab.Options{Groups: 2})
	scrape(t, c)
	client := redis.NewClient(&redis.Options{Addr: c.Nodes()[0].Client, Password: c.Password})
	defer client.Close()
	check := func(title, query string, labels ...string) {
		eventually(t, title+": "+query, func() error {
			client.Incr(t.Context(), "key") // A latency is a number only while there are requests.
			client.Get(t.Context(), "key")
			return findsNumbers(query, labels)
		})
	}

	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			parts := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query)
			check("a variable", parts[1], parts[2])
		}
	}
	checked, label := 0, regexp.MustCompile(`{{(\w+)}}`)
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("%s has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			var labels []string
			for _, match := range label.FindAllStringSubmatch(target.LegendFormat, -1) {
				labels = append(labels, match[1])
			}
			check(panel.Title, target.Expr, labels...)
			checked++
		}
	}
	if all := strings.Count(string(read(t, source(t, "deploy/grafana.json"))), `"expr"`); checked != all || all == 0 {
		t.Errorf("%d of %d queries were checked; save the dashboard with its rows open", checked, all)
	}
}

func scrape(t *testing.T, c *lab.Cluster) {
	dir := t.TempDir()
	config := "scrape_configs:\n- job_name: holdfast\n  scrape_interval: 1s\n  static_configs:\n  - targets:\n"
	for _, n := range c.Nodes() {
		config += "    - " + n.HTTP + "\n"
	}
	must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	background(t, "Prometheus", "prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path", dir, "--web.listen-address", prometheus)
}

// findsNumbers returns nil if a query gives at least one number, and each of its series has the labels.
func findsNumbers(query string, labels []string) error {
	query = strings.NewReplacer("$job", "holdfast", "$instance", ".+", "$__rate_interval", "1m").Replace(query)
	reply, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {"(" + query + ") > -Inf"}})
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(reply.Body).Decode(&answer); err != nil {
		return err
	}
	if len(answer.Data.Result) == 0 {
		return fmt.Errorf("it gives no number %s", answer.Error)
	}
	for _, series := range answer.Data.Result {
		for _, label := range labels {
			if series.Metric[label] == "" {
				return fmt.Errorf("the series %v has no label %s", series.Metric, label)
			}
		}
	}
	return nil
}
