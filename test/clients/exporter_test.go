package clients

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// These are the fields that redis_exporter and redis-cli --stat make their figures from.
func TestInfoAndSlowLogGiveTrueFigures(t *testing.T) {
	t.Parallel()
	c, ctx := start(t), t.Context()
	var nodes []*redis.Client
	for _, n := range c.Nodes() {
		nodes = append(nodes, redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password, ClientName: "matcher"}))
		defer nodes[len(nodes)-1].Close()
	}
	must(t, nodes[0].ConfigSet(ctx, "slowlog-log-slower-than", "0").Err())
	for i := range 6 {
		must(t, nodes[0].Set(ctx, fmt.Sprint("{a}", i), "value", time.Duration(i%2)*time.Hour).Err())
	}
	slow, err := nodes[0].SlowLogGet(ctx, 1).Result()
	if must(t, err); len(slow) != 1 || fmt.Sprint(slow[0].Args) != "[set {a}5 value ex 3600]" || slow[0].ClientName != "matcher" || slow[0].Duration <= 0 {
		t.Errorf("the slow log ends in %+v", slow)
	}
	listener := nodes[0].PSubscribe(ctx, "offers:*")
	defer listener.Close()
	_, err = listener.Receive(ctx)
	must(t, err)
	if list := nodes[0].ClientList(ctx).Val(); !regexp.MustCompile(`name=matcher .* flags=P db=0 sub=0 psub=1 .* lib-name=go-redis`).MatchString(list) {
		t.Errorf("CLIENT LIST gave %s", list)
	}
	must(t, nodes[0].ClientInfo(ctx).Err())
	nodes[0].LLen(ctx, "{a}0")
	info := nodes[0].Info(ctx).Val()
	for _, line := range []string{
		fmt.Sprint("process_id:", c.Nodes()[0].PID()), `used_memory:\d{7,}`, `total_commands_processed:\d\d`, `used_cpu_user:\d+\.\d+`, `errorstat_WRONGTYPE:count=1`,
	} {
		if !regexp.MustCompile("\n" + line + "\r").MatchString(info) {
			t.Errorf("INFO lacks %s:\n%s", line, info)
		}
	}
	leader := regexp.MustCompile(`(?s)holdfast_data_bytes:54\r.*db0:keys=6,expires=3,avg_ttl=35\d{5}\r`)
	for began, i := time.Now(), 0; !leader.MatchString(nodes[i%len(nodes)].Info(ctx).Val()); i++ {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > patience {
			t.Fatalf("no node's INFO matches %s", leader)
		}
	}
}
