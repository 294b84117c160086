#!/bin/sh
# network.sh DIR ADDRESS PROGRAM makes a bridge, sends lookups to its address, and lays out an image in DIR/image.
# BusyBox stands in for the image's base, which has the same shell and tools.
set -eu
ip link add bridge0 address 02:00:00:00:00:01 type bridge
ip address add "$2/24" dev bridge0
ip link set bridge0 up
mount --mkdir -t tmpfs none /run/netns

mkdir "$1/image"
cd "$1/image"
umask 022
mkdir -p bin dev/shm proc etc/holdfast var/lib/holdfast
touch dev/null ../hosts
cp "$3" /bin/busybox bin/
for tool in $(busybox --list); do [ -e "bin/$tool" ] || ln -s busybox "bin/$tool"; done
echo "nameserver $2" >etc/resolv.conf
mount --bind etc/resolv.conf /etc/resolv.conf
