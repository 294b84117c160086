#!/bin/bash
# send.sh NAME SEED ZONE SENDERS_IN_A_ZONE RATE SECONDS START TRIPS RESULTS: one sender's part of a load. The rate is that of three zones.
# Give each load new seeds, or it reads the cold keys of the last.
here=$(dirname "$(readlink -f "$0")"); runs=${HOME_DIR:-/var/tmp/hf}; mkdir -p $runs
$here/holdfast-lab load --cluster $here/cluster.toml --password-file $here/password --name $1x$2 --seed $2 --zone $3 --rate $(($5 / $4)) --clients $((20040 / $4)) \
  --duration $6s --start $(date -ud @$7 +%FT%TZ) --trips $8 --trip-share 0.1 --spare 24 --threads 2 --window 5s --unwatched --out $runs/$1 >$runs/$1.out 2>&1
nice $here/holdfast-lab check $runs/$1 >>$runs/$1.out 2>&1
mv $runs/$1.out $runs/$1/out; tar -C $runs -cJf $9/$1.txz $1/out $1/tally.json
