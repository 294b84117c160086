package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// hotKey would do harm in a page or a terminal that took it for anything but text.
const hotKey = "{hot}private<img src=x onerror=alert(1)>\x1b[2J\xff"

// keepHot reads a key a few thousand times a second, until the test ends.
func keepHot(t *testing.T, through *redis.Client, key string) {
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	reading.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
			batch := through.Pipeline()
			for range 200 {
				batch.Exists(ctx, key)
			}
			_, _ = batch.Exec(ctx) // only the load matters
		}
	})
}

func TestAHotCityAndLargeKeysAreSeen(t *testing.T) {
	t.Parallel()
	c, ctx := labtest.Start(t, lab.Options{Groups: 4}), t.Context()
	plain, slot := plainClient(t, c), cluster.Slot([]byte(hotKey))
	group := c.Config().FirstSlots().GroupOf(slot)
	must(t, plain.Set(ctx, "{hot}private-string", strings.Repeat("x", 100<<10), 0).Err())
	for i := range 30 {
		must(t, plain.RPush(ctx, "{hot}private-list", strings.Repeat(fmt.Sprint(i%10), 10<<10)).Err())
	}
	keepHot(t, plain, hotKey)

	awaitOutput(t, fmt.Sprintf(`group %d is hot: .* and slot %d has (100|9\d)%%`, group, slot), func() string { output, _ := look(t, c, "doctor"); return output })
	withKeys := func() string { output, _ := c.Run(ctx, privileged(c, "status", "--keys")...); return output }
	awaitOutput(t, fmt.Sprintf(`(?s)SIZE\n%d +\d{3,} +\d+ +4096 +2 +40\d KiB.*HOTTEST KEYS\n\d{3,} +0 +%d +%s\n.*LARGEST KEYS\n30\d KiB +list .*101 KiB +string `,
		group, slot, regexp.QuoteMeta(fmt.Sprintf("%q", hotKey))), withKeys)
	must(t, plain.Del(ctx, "{hot}private-list").Err())
	awaitOutput(t, `LARGEST KEYS\n101 KiB +string .*\n$`, withKeys)

	var summary overview.Overview
	output, err := c.Run(ctx, privileged(c, "status", "--json")...)
	if must(t, err); json.Unmarshal([]byte(output), &summary) != nil || summary.HotSlots[0].Slot != slot || summary.Keys != nil {
		t.Errorf("status --json gave %s", output)
	}
	for path, want := range map[string]string{
		"/status": `"hot_slots":[{"slot":`, "/dashboard/view.json": `"hot-group"`, "/metrics": fmt.Sprintf(`holdfast_group_keys{group="%d"} 1`, group),
		"/keys": "give the password", "/load": "give the password", "/dashboard/keys.json": "give the password",
	} {
		eventually(t, func() error {
			response, err := http.Get("http://" + c.Node(summary.Groups[group].Leader).HTTP + path)
			must(t, err)
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); strings.Contains(string(body), "private") {
				t.Fatalf("%s shows a key without a password: %s", path, body)
			} else if !strings.Contains(string(body), want) {
				summary = status(t, c)
				return fmt.Errorf("%s lacks %q: %s", path, want, body)
			}
			return nil
		})
	}
}

func TestTheDashboardShowsKeysAsTextAndOnlyWithThePassword(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	b := startBrowser(t)
	c := labtest.Start(t, lab.Options{Groups: 4})
	b.open("http://" + c.Node("n0").HTTP)
	keepHot(t, plainClient(t, c), hotKey)
	b.await("#findings", "is hot")
	b.await("#group-load", "4,096")
	b.await("#hot-slots", fmt.Sprint(cluster.Slot([]byte(hotKey))))
	logIn := func(password string) {
		b.evaluate(fmt.Sprintf(`document.querySelector("[name=password]").value = %q`, password))
		b.click("#keys-login button")
	}
	b.finish()
	logIn("wrong")
	b.await("#keys-refusal", "give the password")
	b.complaints = nil // of that refusal
	logIn(c.Password)
	b.await("#hot-keys", regexp.QuoteMeta(fmt.Sprintf("%q", hotKey)))
	b.await("#hot-slots", "private<img")
	b.finish()
}
