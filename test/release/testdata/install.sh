#!/bin/bash
# install.sh CHECK REPOSITORY DIST VERSION SCRATCH runs one of the checks below. It needs a mount namespace of its own.
set -Eeuo pipefail
trap 'echo "failed at line $LINENO: $BASH_COMMAND"' ERR
repository=$2 dist=$3 version=$4 scratch=$5
arch=$(dpkg --print-architecture)

# copy_machine makes a root directory like this machine's, but without the source or Go. What is written there stays in memory.
copy_machine() {
  root=$scratch/layers/root
  mount --mkdir -t tmpfs none "$scratch/layers"
  mkdir "$scratch"/layers/{upper,work,root}
  mount -t overlay -o "lowerdir=/,upperdir=$scratch/layers/upper,workdir=$scratch/layers/work" none "$root"
  for hidden in "$repository" $(go env GOROOT GOMODCACHE) /tmp /run /dev /dev/shm; do
    mount --mkdir -t tmpfs none "$root$hidden"
  done
  touch "$root/dev/null"
  mount --bind /dev/null "$root/dev/null"
  mount -t proc none "$root/proc"
}

inside() { chroot "$root" env -i PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin "$@"; }

demo() { inside runuser -u nobody -- holdfast-lab demo; }

# links_work DIR fails if a Markdown page under DIR links to a file that is not there.
links_work() {
  local page target links=0
  for page in $(find "$1" -name '*.md'); do
    for target in $(sed -nE 's/\]\(([^():# ]+)[#)]/\n\t\1\n/gp' "$page" | sed -n 's/^\t//p'); do
      [[ -e $(dirname "$page")/$target ]] || { echo "$page links to $target, which is not shipped" && false; }
      links=$((links + 1))
    done
  done
  ((links > 0))
}

from_archives() {
  (cd "$dist" && sha256sum --check SHA256SUMS)
  [[ $(wc -l <"$dist/SHA256SUMS") == 6 ]]
  for target in {linux,darwin}_{amd64,arm64}; do
    tar -xzf "$dist/holdfast_${version}_$target.tar.gz" -C "$scratch"
    cd "$scratch/holdfast_${version}_$target"
    links_work .
    for program in holdfast holdfast-lab; do
      built=$(go version -m $program)
      [[ $built == *"GOARCH=${target#*_}"*"GOOS=${target%_*}"* ]]
      awk '$1 == "dep" { print $2 "@" $3 }' <<<"$built" | xargs -I MODULE grep -qF '==== MODULE: ' THIRD-PARTY-LICENSES
    done
  done
  [[ $("$scratch/holdfast_${version}_linux_$arch/holdfast" version) == "holdfast v$version+"* ]]
}

from_package() {
  copy_machine
  cp "$dist/holdfast_${version}_$arch.deb" "$root/tmp/holdfast.deb"
  cp "$repository/test/release/testdata/package.sh" "$root/tmp/"
  inside dpkg --install /tmp/holdfast.deb
  dpkg-deb --extract "$root/tmp/holdfast.deb" "$scratch/package" # dpkg may be set to leave documents out
  links_work "$scratch/package"
  demo
  inside /tmp/package.sh "$version"
}

from_git() {
  git clone --quiet --no-tags "file://$repository" "$scratch/clone"
  copy_machine
  GOBIN=$root/usr/local/bin go -C "$scratch/clone" install -buildvcs=true ./cmd/...
  rm -rf "$scratch/clone"
  [[ $(inside holdfast version) == "holdfast v$version+"*".$(git -C "$repository" rev-parse --short=12 HEAD)" ]]
  demo
}

"$1"
