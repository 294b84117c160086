#!/bin/bash
# node.sh STEP...: runs steps on one node's machine, and notes when each ended. The programs, secrets and plan.py's files are beside this script.
here=$(dirname "$(readlink -f "$0")"); home=${HOME_DIR:-/var/tmp/hf}; seal=/dev/shm/hf; mkdir -p $home $seal
name=$(awk -v h="$(hostname)" '$1 == h {print $2}' $here/names); number=${name#n}
where="--cluster $here/cluster.toml --name $name --data $home/data --seal-dir $seal"
note() { echo "$(date +%s.%N | cut -c1-13) $tag$1" >>$home/events; }
until_time() { sleep "$(awk -v t=$1 -v now=$(date +%s.%N) 'BEGIN {print (t > now ? t - now : 0)}')"; }
await() { for _ in $(seq 400); do curl -sfm2 -o /dev/null http://$1:7200/readyz && return; sleep 0.5; done; return 1; }
end() { local pid=$(<$home/pid); kill -$1 $pid; tail --pid $pid -s 0.1 -f /dev/null; }
for step; do
  case $step in
    tag=*) tag=${step#*=}-; continue ;;
    at=*) until_time ${step#*=}; continue ;;
    watch) echo "$(nproc) $(grep -m1 'model name' /proc/cpuinfo)" >$home/cpu; /usr/bin/python3 $here/watch.py $home $home/samples >/dev/null 2>&1 & ;;
    init) $here/holdfast init $where ;;
    build=*) note begun; $here/size $(sed 's/--/-/g' <<<$where) -trips ${step#*=} ;;
    start) $here/holdfast serve $where --key-file $here/key --password-file $here/password --log-format json \
             --listen-peer 0.0.0.0:7100 --listen-client 0.0.0.0:6400 --listen-http 0.0.0.0:7200 >>$home/log 2>&1 & echo $! >$home/pid ;;
    ready) await 127.0.0.1 || continue ;;
    stop) end TERM ;;
    kill) end KILL ;;
    wipe) rm -rf $home/data $seal/* ;;
    # A group's nodes take turns, from the last, 8 s apart. Each first waits for the one before to be ready.
    turn=*) until_time $((${step#*=} + 8 * (4 - number % 5))); ((number % 5 == 4)) || await $(awk -v n=n$((number + 1)) '$2 == n {print $1}' $here/names) ;;
    pack=*) tail -c 400000 $home/log >$home/log.tail; tar -C $home -cJf ${step#*=}/n.txz --ignore-failed-read samples cpu events log.tail; continue ;;
  esac >>$home/steps 2>&1
  note ${step%=*}
done
