#!/bin/bash
# install.sh runs this in its copy of the machine, where the package is installed. A node runs by the unit's
# own command while the package is upgraded, removed and purged. A script stands in for systemctl.
set -Eeuo pipefail
trap 'echo "failed at line $LINENO: $BASH_COMMAND"; tail /tmp/calls /tmp/log' ERR
version=$1
[[ -e /tmp/holdfast.deb && ! -e /run/systemd ]]

mkdir -p /run/systemd/system
cat >/usr/local/bin/systemctl <<'END'
#!/bin/sh
echo "$*" >>/tmp/calls
END
chmod +x /usr/local/bin/systemctl

# asked checks what systemctl has been told since the last check.
asked() {
  [[ $(paste -sd , /tmp/calls) == "$1" ]]
  rm /tmp/calls
}

serve() {
  local command
  command=$(sed -n '/^ExecStart=/,/[^\\]$/ { s/^ExecStart=/exec /; s/%l/n0/; p }' /lib/systemd/system/holdfast.service)
  command="$(sed -n 's/^Environment=/export /p' /lib/systemd/system/holdfast.service); $command"
  setpriv --reuid holdfast --regid holdfast --clear-groups sh -c "$command" &>/tmp/log &
  node=$!
  timeout 60 sh -c 'until busybox wget -qO- http://127.0.0.1:7200/readyz; do sleep 0.2; done' &>/dev/null
}

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
cd /etc/holdfast
cat >cluster.toml <<'END'
groups = 1
replicas = 1
node = [{name = "n0", zone = "a", peer = "127.0.0.1:7100", client = "127.0.0.1:6379", http = "127.0.0.1:7200"}]
END
holdfast keygen --out key
holdfast passgen --out password >/dev/null
chown holdfast key password
install -d -m 700 -o holdfast /run/holdfast
runuser -u holdfast -- holdfast init --cluster cluster.toml --name n0 --data /var/lib/holdfast/data --seal-dir /run/holdfast
serve
REDISCLI_AUTH=$(cat password)
export REDISCLI_AUTH
[[ $(redis-cli SET kept yes) == OK ]]

program=$(holdfast version)
[[ $program == "holdfast v$version+"* ]]
[[ $(redis-cli INFO server) == *"holdfast_version:${program#* }"* ]]
[[ $(busybox wget -qO- http://127.0.0.1:7200/metrics) == *"version=\"${program#* }\""* ]]

dpkg-deb --raw-extract /tmp/holdfast.deb /tmp/next
sed -i 's/^Version: .*/&.1/' /tmp/next/DEBIAN/control
dpkg-deb -Znone --build /tmp/next /tmp/next.deb
echo 'FLAGS=--lease-reads' >>/etc/default/holdfast
dpkg --install /tmp/next.deb
asked 'daemon-reload,is-active --quiet holdfast.service'
grep -q '^FLAGS=--lease-reads' /etc/default/holdfast
[[ $(redis-cli GET kept) == yes ]]

dpkg --purge holdfast
asked 'disable --now holdfast.service,daemon-reload'
[[ ! -e /usr/bin/holdfast ]]
kill $node
wait $node

dpkg --install /tmp/holdfast.deb
asked 'daemon-reload,is-active --quiet holdfast.service'
serve
[[ $(redis-cli GET kept) == yes ]]
kill $node
wait $node
