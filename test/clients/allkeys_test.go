package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestKeysRandomKeyAndFlushDB(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 40, Direct: true, Flags: []string{"--allow-flushall"}})
	ctx, client := t.Context(), redis.NewClient(&redis.Options{Addr: c.Nodes()[0].Client, Password: c.Password})
	defer client.Close()
	fill := func(prefix string, count int) (keys []string) {
		var pairs []string
		for i := range count {
			keys = append(keys, fmt.Sprint(prefix, i))
			pairs = append(pairs, keys[i], "v")
		}
		must(t, client.MSet(ctx, pairs).Err())
		return keys
	}
	expect := func(pattern string, want ...string) {
		t.Helper()
		got, err := client.Keys(ctx, pattern).Result()
		if must(t, err); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("KEYS %s gave %d keys; want %d", pattern, len(got), len(want))
		}
	}
	all := fill("{many}", 2500)
	for i := range 100 {
		all = append(all, fill(fmt.Sprint("key", i, ":"), 1)...)
	}
	expect("*", all...)
	expect("key[12]:?", "key1:0", "key2:0")
	expect("")

	drawn := map[string]bool{}
	for range 50 {
		key := client.RandomKey(ctx).Val()
		if drawn[key] = true; !slices.Contains(all, key) {
			t.Fatalf("RANDOMKEY gave %q", key)
		}
	}
	if len(drawn) < 10 {
		t.Errorf("RANDOMKEY gave only %v", drawn)
	}

	fill("{long}"+strings.Repeat("k", 4000), 300)
	expect("key1:*", "key1:0")
	if err := client.Keys(ctx, "*").Err(); !redis.HasErrorPrefix(err, "there are too many keys") {
		t.Errorf("over a megabyte of keys gave %v", err)
	}
	must(t, client.FlushDBAsync(ctx).Err())
	expect("*")
	if key, err := client.RandomKey(ctx).Result(); err != redis.Nil {
		t.Errorf("RANDOMKEY of no keys gave %q, %v", key, err)
	}
	if last := fill("last", 1); client.RandomKey(ctx).Val() != last[0] {
		t.Error("RANDOMKEY missed the only key")
	}
}
