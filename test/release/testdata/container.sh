#!/bin/bash
# container.sh IMAGE USER MOUNTS [NAME=VALUE...] COMMAND... runs a command in a read-only image, with its volumes.
set -eu
image=$1 user=$2
IFS=, read -ra mounts <<<"$3"
mount --bind "$image" "$image"
mount -t proc none "$image/proc"
mount --bind /dev/null "$image/dev/null"
mount -t tmpfs none "$image/dev/shm"
for mount in "${mounts[@]}"; do
  IFS=: read -r source target mode <<<"$mount"
  if [[ -d $source ]]; then mkdir -p "$image$target"; else touch "$image$target"; fi
  mount --bind -o "$mode" "$source" "$image$target"
done
mount -o remount,bind,ro "$image"
exec chroot --userspec="$user" "$image" /bin/env -i PATH=/bin "${@:4}"
