# The image holds the programs of the release's archive:
#
#   deploy/release/build
#   docker build -f deploy/Dockerfile -t holdfast:0.5.0 dist
#
# The programs are static. The base gives the manifests a shell, and TLS its list of authorities.
ARG BASE=docker.io/library/alpine:3

FROM scratch AS archive
ARG TARGETARCH
WORKDIR /empty
ADD holdfast_0.5.0_linux_${TARGETARCH}.tar.gz /archive/

FROM ${BASE}
LABEL org.opencontainers.image.title=Holdfast org.opencontainers.image.version=0.5.0 org.opencontainers.image.licenses=Apache-2.0
COPY --from=archive /archive/*/holdfast /archive/*/holdfast-lab /usr/local/bin/
COPY --from=archive /archive/*/LICENSE /archive/*/THIRD-PARTY-LICENSES /usr/share/doc/holdfast/
# A new volume takes its owner from the directory that it is mounted on.
COPY --from=archive --chown=65532:65532 /empty /var/lib/holdfast
COPY --from=archive --chown=65532:65532 /empty /etc/holdfast
USER 65532:65532
EXPOSE 6379/tcp 7100/udp 7200/tcp
ENTRYPOINT ["holdfast"]
CMD ["--help"]
