# Packaging 0.4.0

**The problem.** A stranger could only build from a clone. The version came from Git's tags, which a copy of the repository may lack. A trial that imitated pods had found that the first is never ready alone, and that a changed address took up to 26 s.

## The version

`holdfast upgrade` tells programs apart by their versions, and during a dispute allows only a move to an earlier one.

| Option | Why not |
| --- | --- |
| A bare constant | Two commits of one release look alike, so `upgrade` would call a patched cluster done before any restart. |
| `-ldflags -X` in the release's script | `go install` would give no version. |
| A constant, with the commit as a pre-release (`v0.4.0-...`) | The release itself would read as a preview. |
| **A constant, with the commit's time and hash after `+`** | Chosen. Semantic versioning ignores that part, so `upgrade` compares it itself. |

A build with `-buildvcs=false` says just `v0.4.0`, and two such builds look alike, as two of `(devel)` did. The first archives were like that, because the builder's `GOFLAGS` said so. The check caught it, and the script now asks for the stamp.

## Archives and the package

GoReleaser takes its version from a tag, and is mostly about publishing. So a short script makes the archives, and nfpm, in a module of its own, the packages. Two clones of one commit gave the same six checksums. Stripping the symbol tables took an archive from 59 MB to 30 MB.

Debian's habit is to restart a service when its package is upgraded. Unattended upgrades on five machines would then be an outage, so the package never does, and tells `needrestart` not to; that file has had only a check of its syntax. The package's `Maintainer` has no address, since the project has none. `dpkg` accepts that, and Debian's archive would not.

## Who runs `init`

| Option | Why not |
| --- | --- |
| An entry point that runs it on an empty volume | Five lost volumes would silently become an empty cluster. |
| The same, while a flag or a list of pods' IDs is in a ConfigMap | Someone forgets to remove it, or a tool puts it back. A local disk can be wiped under a pod that keeps its ID. |
| A Job for each claim | Tools run Jobs again. Finished Jobs do not count for spreading, so they could pin three volumes to one zone. |
| **A script that a person runs, by `kubectl exec` into pods that wait** | Chosen. No object in Kubernetes can run `init`. |

The script also solves the zones. Three StatefulSets, one for each zone, would roll at once and take three of five nodes. One StatefulSet cannot say which pod goes where. So the scheduler chooses, and the script writes the cluster file afterwards. `maxSkew: 2` with an unreachable `minDomains` means "at most two in a zone".

## The seal

A `hostPath` would spare a new pod from counting as rebooted. But a pod that moves leaves its seal behind, and if it returns with a volume restored to that moment, the seal vouches for it. That is a known way to lose writes. So the default is an `emptyDir` in memory, which also passes the `restricted` policy. Its price is a wait when a pod is replaced while a zone is down. Compose has one machine, so there the nodes share a tmpfs volume.

## Addresses that go silent

`test/release` runs 32 writers through go-redis's cluster client, on one core with the five nodes. These are single runs of a rolling restart in which each pod gets a new address.

| The client's dial timeout | Names are stale for | The old address | The longest write |
| --- | --- | --- | --- |
| 1 s, one try, and a new slot map every second | 3 s | goes silent with the node | 0.8 s |
| The default, 5 s, and a new map every 5 s | 30 s | goes silent with the node | **20.5 s** |
| The same | 30 s | refuses connections for 10 s | 0.9 s |

The first row was too kind, and hid the fault. The nodes found each other about a second after DNS was right, but the client dialled the old address again and again. A `preStop` hook cannot help, since it runs before the node leaves the slot map. A second container that outlives the node keeps the address, so the client is refused and fetches a new map. That needed no change to the product. The test keeps the default timeout, though the manual advises a shorter one. A machine that dies still goes silent. Run the long case with `-stale-names 30s`. A second run of it gave 1.0 s. Where each pod took the last one's address, the second container cut 15.5 s to 3.5 s. None of that run's 352,000 writes was lost or doubled.

## What could not be run

The machine had no Docker engine. Podman built the image once it had no `RUN` step, but could start no container: its runtime found no cgroup file system where the tests run. That was left so. No base image could be fetched, and conda-forge had no Grafana.

[A real control plane](spikes/kubernetes-control-plane/run.sh) did run, with no kubelet. It left the fifth pod unplaced while there were two zones, refused a second eviction, and rolled one pod at a time. It also showed that **a rollout deletes its first pod even while another is not ready**, since the budget governs only evictions. `OrderedReady` would wait, but could then never start a cluster. `OnDelete` would give up `kubectl rollout`. The manual says to run `doctor` first.

One run of the demo from the package failed 6,085 requests, with no wrong answer. It had been started at idle priority on busy cores. On one core of its own it failed none. So the job `release` needs cores of its own, as the other jobs with real clusters do.

## What was tested for 0.5.0

`.ci/run release` repeats the middle column, apart from what was done by hand. All of it ran on Debian 12 on amd64.

| Part | Was run | Was not run |
| --- | --- | --- |
| Source | The demo, after an install from a `file://` clone that was then deleted. | |
| Archives | All four are built, and their checksums, targets and licences checked. | The programs for macOS and arm64. |
| Package | `dpkg` installs it, and the demo runs with no source and no Go. A node started by the unit's command outlasts an upgrade, and its data outlasts a purge. By hand, `systemd-analyze verify`. | systemd itself: a script stood in for `systemctl`. |
| Image | By hand, Podman built it, with BusyBox in the place of Alpine. | The image itself, the Alpine base, and Docker. |
| Compose | Its commands and health check, as processes in network namespaces, under load, through a lost volume and a full restart. By hand, `docker compose config`. | `docker compose up`. |
| Kubernetes | `found` and the pods' commands and probe, in the same way, through rolling restarts with new and reused addresses, stale DNS, crashes and lost volumes. No write was lost or doubled. By hand, a real 1.34 control plane accepted the manifest as `restricted`, spread the pods, kept the budget and rolled one pod at a time. | A kubelet, CoreDNS, the Services' routing, real volumes, and more than five pods. |
| Grafana | Every query, in a real Prometheus that scrapes a real cluster. | Grafana itself, so nobody has seen the panels drawn. |
