#!/usr/bin/env bash
# Times each family of commands on one key, in five nodes with one group and in a redis-server
# that syncs every write. It prints CSV: requests a second and the median in milliseconds, with 50 clients.
#
#   bench/collections.sh [SIZE...]
#
# It needs Go, redis-server and redis-benchmark. All of them share the machine, and Redis has no replica.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
holdfast=$root/bin/holdfast-lab dir=$(mktemp -d) requests=${REQUESTS:-30000} started=()
(($#)) || set -- 100 100000
go -C "$root" build -o "$holdfast" ./cmd/holdfast-lab
trap 'kill "${started[@]}"; wait; rm -r "$dir"' EXIT

"$holdfast" up --lab "collections-$$" --direct --groups 1 --dir "$dir" >"$dir/log" 2>&1 &
started+=($!)
until grep -qs 'redis-cli -p' "$dir/log"; do
  kill -0 "${started[0]}" || { cat "$dir/log" >&2; exit 1; }
  sleep 0.2
done
ours=(-p "$(sed -n 's/.*redis-cli -p //p' "$dir/log")" -a "$(cat "$dir"/*/password)")
redis-server --port 0 --unixsocket "$dir/socket" --dir "$dir" --save '' --appendonly yes --appendfsync always >/dev/null &
started+=($!)
theirs=(-s "$dir/socket")
until [[ -S $dir/socket ]]; do sleep 0.1; done

# both runs redis-benchmark against each server. It puts a number below the size in the place of each %.
both() {
  local -n server
  for server in ours theirs; do
    redis-benchmark "${server[@]}" --csv -r "$size" "${@//%/__rand_int__}" 2>/dev/null | tail -1 | tr -d '"' | awk -F, '{ printf ",%.0f,%s", $(NF-6), $(NF-3) }'
  done
}

echo size,command,holdfast_per_s,holdfast_ms,redis_per_s,redis_ms
for size; do
  # Degrees, from 0 to 1 at 100,000 members.
  point="%e-5 %e-5" key=":$size"
  for fill in "HSET h$key f% %" "ZADD z$key % m%" "GEOADD g$key $point m%" "SADD s$key m%" "RPUSH l$key m%" "XADD x$key * driver %"; do
    # shellcheck disable=SC2086 # the words are arguments
    (set -f; both -c 4 -P 25 -n $((size * 3)) $fill >/dev/null)
  done
  for command in "SET k$key %" "GET k$key" "HSET h$key f% %" "HGET h$key f%" \
    "ZADD z$key % m%" "-P 16 ZADD z$key % m%" "ZSCORE z$key m%" "ZRANK z$key m%" "ZRANGE z$key % +inf BYSCORE LIMIT 0 10" \
    "GEOADD g$key $point m%" "GEOSEARCH g$key FROMLONLAT $point BYRADIUS 1 km ASC COUNT 1" "-n 1000 GEOSEARCH g$key FROMLONLAT $point BYRADIUS 10 km ASC COUNT 1" \
    "SADD s$key n%" "SISMEMBER s$key m%" "RPOPLPUSH l$key l$key" "BRPOPLPUSH l$key l$key 1" "LRANGE l$key 50 59" \
    "XADD x$key MAXLEN $size * driver %" "XREVRANGE x$key + - COUNT 10" \
    "EVAL return(redis.call('ZINCRBY',KEYS[1],1,ARGV[1])) 1 z$key m%" "PUBLISH c$key %"; do
    # shellcheck disable=SC2086
    echo "$size,\"${command//$key/}\"$(set -f; both -n "$requests" $command)"
  done
done
