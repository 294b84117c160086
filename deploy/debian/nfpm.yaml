# The Debian package. deploy/release/build runs nfpm on this file, in a directory that holds an archive's files and this one.
name: holdfast
version: ${VERSION}
arch: ${GOARCH}
section: database
maintainer: The Holdfast maintainers
license: Apache-2.0
description: |
  sharded, linearizable key-value store that speaks the Redis protocol
  Holdfast keeps one stable leader for each Raft group while the links
  between its zones lose packets, work only one way or turn slow.
depends: [passwd]
suggests: [redis-tools]
contents:
  - {src: holdfast, dst: /usr/bin/holdfast}
  - {src: holdfast-lab, dst: /usr/bin/holdfast-lab}
  - {src: debian/holdfast.service, dst: /lib/systemd/system/holdfast.service}
  - {src: debian/default, dst: /etc/default/holdfast, type: config}
  - {src: debian/needrestart.conf, dst: /etc/needrestart/conf.d/holdfast.conf, type: config}
  - {dst: /etc/holdfast, type: dir}
  - {src: debian/copyright, dst: /usr/share/doc/holdfast/copyright}
  - {src: "*.md", dst: /usr/share/doc/holdfast/}
  - {src: LICENSE, dst: /usr/share/doc/holdfast/LICENSE}
  - {src: docs, dst: /usr/share/doc/holdfast/docs, type: tree}
  - {src: deploy, dst: /usr/share/doc/holdfast/deploy, type: tree}
scripts:
  postinstall: debian/postinst
  preremove: debian/prerm
  postremove: debian/postrm
