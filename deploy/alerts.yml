# Prometheus alert rules for nodes scraped under the job "holdfast".
# Test them with: promtool test rules deploy/alerts_test.yml
#
# "page" means that clients are hurt, or would be by one more failure.
# "ticket" means that Holdfast is hiding a fault from them.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastNoLeader
        expr: holdfast_replicas_without_leader > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} knows no leader for {{ $value }} groups; run holdfast doctor"

      # Every other page needs a metric from a live node.
      - alert: HoldfastClusterDown
        expr: avg(up{job="holdfast"}) <= 0.5 or absent(up{job="holdfast"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "at least half of the nodes do not answer Prometheus, or it lists none; run holdfast doctor"

      - alert: HoldfastBareMajority
        expr: sum(holdfast_groups_at_bare_majority) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups cannot lose another voter; restart nothing"

      - alert: HoldfastGroupShortOfVoters
        expr: sum(holdfast_groups_short_of_voters) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups have too few voters; fill them with holdfast add"

      - alert: HoldfastRequestsFailing
        expr: |
          sum(rate(holdfast_replies_total{result=~"TRYAGAIN|CLUSTERDOWN|UNKNOWN|OOM"}[2m]))
            / sum(rate(holdfast_replies_total[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail"

      - alert: HoldfastDiskFull
        expr: holdfast_disk_full == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has a full disk"

      - alert: HoldfastReplicasDiffer
        expr: holdfast_replicas_in_dispute > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} and its peers have made different data of the same log; run holdfast doctor"

      - alert: HoldfastReplicaUnchecked
        expr: holdfast_members_unchecked > 0
        labels: {severity: page}
        annotations:
          summary: "a peer of {{ $labels.instance }} takes entries and sends no state hash; run holdfast doctor"

      - alert: HoldfastDamageFound
        expr: increase(holdfast_disk_damage_found_total[1h]) > 0 or holdfast_replicas_without_data > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data; it rebuilds by itself, but check the disk"

      - alert: HoldfastNodeDown
        expr: up{job="holdfast"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: HoldfastLineFull
        expr: avg by (from_zone, to_zone) (avg_over_time(holdfast_link_full[2m])) >= 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "zone {{ $labels.from_zone }} to zone {{ $labels.to_zone }} is full; run holdfast doctor --lines"

      # A node that is down is left out: its links all look cut. So is a full line,
      # whose loss may be its buffer's overflow.
      - alert: HoldfastLinksLossy
        expr: |
          avg by (from_zone, to_zone) (holdfast_link_loss_ratio and on (instance, peer) holdfast_peer_up == 1) > 0.05
            unless avg by (from_zone, to_zone) (avg_over_time(holdfast_link_full[2m])) >= 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "zone {{ $labels.from_zone }} to zone {{ $labels.to_zone }} loses {{ $value | humanizePercentage }}"

      - alert: HoldfastLinksRelayed
        expr: |
          sum by (from_zone, to_zone) (holdfast_link_relayed and on (instance, peer) holdfast_peer_up == 1) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} links from zone {{ $labels.from_zone }} to zone {{ $labels.to_zone }} are being routed around"

      - alert: HoldfastPeerSilent
        expr: count by (peer) (holdfast_peer_up == 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes cannot talk with {{ $labels.peer }} by any path"

      - alert: HoldfastWritesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(holdfast_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "the 99th percentile of writes takes {{ $value | humanizeDuration }}"

      - alert: HoldfastDiskStalled
        expr: holdfast_disk_stall_seconds > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a stalled disk"

      - alert: HoldfastDiskFilling
        expr: predict_linear(holdfast_disk_free_bytes[1h], 12 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within 12 hours"

      - alert: HoldfastStillRecovering
        expr: holdfast_replicas{role="recovering"} > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} replicas that still cannot vote"

      # A node that is down is left out. So is one that lacks less than it did.
      - alert: HoldfastNotCatchingUp
        expr: |
          sum by (peer) (holdfast_peer_backlog_bytes and on (instance, peer) holdfast_peer_up == 1) > 0
            unless sum by (peer) (holdfast_peer_backlog_bytes) < sum by (peer) (holdfast_peer_backlog_bytes offset 2m)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.peer }} lacks {{ $value | humanize1024 }}B of log and is not gaining; run holdfast doctor --lines"

      - alert: HoldfastClockWrong
        expr: abs(quantile by (peer) (0.5, holdfast_peer_clock_offset_seconds)) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "the clock of {{ $labels.peer }} is off by {{ $value | humanizeDuration }}"

      - alert: HoldfastSecretFileIgnored
        expr: holdfast_secret_files_ignored > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is ignoring a bad edit of a cluster, key, users or TLS file, and may not start again"

      - alert: HoldfastCertificateExpiring
        expr: holdfast_tls_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "the TLS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: HoldfastHistoryStale
        # A node forgets the age when it restarts. If all have, the age goes on from their last reports, for up to a day.
        expr: |
          (
            min(holdfast_history_age_seconds)
            or time() - max(max_over_time((timestamp(holdfast_history_age_seconds) - holdfast_history_age_seconds)[1d:1m])) < 86400
          ) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "the continuous backup is {{ $value | humanizeDuration }} old; see the output of holdfast backup --follow"
