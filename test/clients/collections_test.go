package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// go-redis takes each reply apart by the shape that it expects in the protocol, and routes by what COMMAND says.
func testGoRedisCollections(t *testing.T, client redis.UniversalClient) {
	ctx, tag := t.Context(), "{"+t.Name()+"}"
	zset, places, set, list, stream := tag+"z", tag+"g", tag+"s", tag+"l", tag+"x"
	near := redis.GeoSearchQuery{Longitude: 15, Latitude: 37, Radius: 200, RadiusUnit: "km", Sort: "ASC", Count: 1}
	for _, step := range []struct {
		cmd  redis.Cmder
		want string
	}{
		{client.ZAdd(ctx, zset, redis.Z{Score: 0.1, Member: "a"}, redis.Z{Score: 2, Member: "b"}, redis.Z{Score: 3, Member: "c"}), "3"},
		{client.ZIncrBy(ctx, zset, 0.5, "b"), "2.5"},
		{client.ZRangeWithScores(ctx, zset, 0, 1), "[{0.1 a} {2.5 b}]"},
		{client.SAdd(ctx, set, "a"), "1"},
		{client.SMembers(ctx, set), "[a]"},
		{client.ZInterWithScores(ctx, &redis.ZStore{Keys: []string{zset, set}}), "[{1.1 a}]"},
		{client.ZPopMax(ctx, zset), "[{3 c}]"},
		{client.ZMPop(ctx, "min", 1, zset), "[{0.1 a}]"},
		{client.GeoAdd(ctx, places, &redis.GeoLocation{Name: "Palermo", Longitude: 13.361389, Latitude: 38.115556}), "1"},
		{client.GeoSearchLocation(ctx, places, &redis.GeoSearchLocationQuery{GeoSearchQuery: near, WithDist: true, WithCoord: true}),
			"[{Palermo 13.361389338970184 38.1155563954963 190.4424 0}]"},
		{client.RPush(ctx, list, "a", "b"), "2"},
		{client.LPopCount(ctx, list, 5), "[a b]"},
		{client.LPopCount(ctx, list, 5), "redis: nil"},
		{client.XAdd(ctx, &redis.XAddArgs{Stream: stream, ID: "7-*", Values: []string{"f", "v"}}), "7-0"},
		{client.XRead(ctx, &redis.XReadArgs{Streams: []string{stream, "0"}, Block: -1}), fmt.Sprintf("[{%s [{7-0 map[f:v]", stream)},
	} {
		if got := step.cmd.String(); !strings.Contains(got, ": "+step.want) {
			t.Errorf("got %.200q; want %.200q", got, step.want)
		}
	}
}
