rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a healthy cluster, with one election and one quick restart, is silent
    interval: 30s
    input_series:
      - {series: 'up{job="holdfast", instance="n0"}', values: '1x10 0 0 1x110'}
      - {series: 'holdfast_replicas_without_leader{instance="n0"}', values: '0x10 3 0x110'}
      - {series: 'holdfast_replicas{instance="n0", role="recovering"}', values: '0x12 40 40 0x110'}
      - {series: 'holdfast_replies_total{instance="n0", result="OK"}', values: '0+3000x120'}
      - {series: 'holdfast_replies_total{instance="n0", result="WRONGTYPE"}', values: '0+300x120'}
      - {series: 'holdfast_replies_total{instance="n0", result="TRYAGAIN"}', values: '0+3x120'}
      - {series: 'holdfast_link_loss_ratio{instance="n0", peer="n1", from_zone="a", to_zone="b"}', values: '0.01x120'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n1"}', values: '1x120'}
      - {series: 'holdfast_disk_free_bytes{instance="n0"}', values: '1e9-100x120'}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}

  - name: a lossy link is named, and a dead peer is not taken for one
    interval: 30s
    input_series:
      - {series: 'up{job="holdfast", instance="n0"}', values: '1x40'}
      - {series: 'holdfast_link_loss_ratio{instance="n0", peer="n1", from_zone="a", to_zone="b"}', values: '0.3x40'}
      - {series: 'holdfast_link_relayed{instance="n0", peer="n1", from_zone="a", to_zone="b"}', values: '1x40'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n1"}', values: '1x40'}
      - {series: 'holdfast_link_loss_ratio{instance="n0", peer="n2", from_zone="a", to_zone="c"}', values: '1x40'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n2"}', values: '0x40'}
    alert_rule_test:
      - alertname: HoldfastLinksLossy
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, from_zone: a, to_zone: b}
            exp_annotations: {summary: zone a to zone b loses 30%}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HoldfastLinksLossy"}', value: 1}
          - {labels: '{alertname="HoldfastLinksRelayed"}', value: 1}
          - {labels: '{alertname="HoldfastPeerSilent"}', value: 1}

  - name: a full line is told from a lossy one
    interval: 30s
    input_series:
      - {series: 'up{job="holdfast", instance="n0"}', values: '1x20'}
      - {series: 'holdfast_link_loss_ratio{instance="n0", peer="n1", from_zone="a", to_zone="b"}', values: '0.2x20'}
      - {series: 'holdfast_link_full{instance="n0", peer="n1", from_zone="a", to_zone="b"}', values: '1x7 0 1x11'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n1"}', values: '1x20'}
      - {series: 'holdfast_link_loss_ratio{instance="n0", peer="n2", from_zone="a", to_zone="c"}', values: '0.2x20'}
      - {series: 'holdfast_link_full{instance="n0", peer="n2", from_zone="a", to_zone="c"}', values: '0x7 1 0x11'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n2"}', values: '1x20'}
    promql_expr_test:
      - expr: 'count by (alertname, to_zone) (ALERTS{alertstate="firing"})'
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="HoldfastLineFull", to_zone="b"}', value: 1}
          - {labels: '{alertname="HoldfastLinksLossy", to_zone="c"}', value: 1}

  - name: only the odd clock out is named
    interval: 30s
    input_series:
      - {series: 'holdfast_peer_clock_offset_seconds{instance="n0", peer="n3"}', values: '-60x20'}
      - {series: 'holdfast_peer_clock_offset_seconds{instance="n1", peer="n3"}', values: '-60x20'}
      - {series: 'holdfast_peer_clock_offset_seconds{instance="n3", peer="n0"}', values: '60x20'}
      - {series: 'holdfast_peer_clock_offset_seconds{instance="n1", peer="n0"}', values: '0x20'}
      - {series: 'holdfast_peer_clock_offset_seconds{instance="n2", peer="n0"}', values: '0x20'}
    alert_rule_test:
      - alertname: HoldfastClockWrong
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, peer: n3}
            exp_annotations: {summary: the clock of n3 is off by 1m 0s}

  - name: every other alert fires when its fault lasts
    interval: 30s
    input_series:
      - {series: 'up{job="holdfast", instance="n0"}', values: '1x120'}
      - {series: 'up{job="holdfast", instance="n1"}', values: '0x120'}
      - {series: 'up{job="holdfast", instance="n2"}', values: '1x120'}
      - {series: 'holdfast_replicas_without_leader{instance="n0"}', values: '3x120'}
      - {series: 'holdfast_groups_at_bare_majority{instance="n0"}', values: '2x120'}
      - {series: 'holdfast_groups_short_of_voters{instance="n0"}', values: '1x120'}
      - {series: 'holdfast_replicas{instance="n0", role="recovering"}', values: '1x120'}
      - {series: 'holdfast_replies_total{instance="n0", result="OK"}', values: '0+3000x120'}
      - {series: 'holdfast_replies_total{instance="n0", result="UNKNOWN"}', values: '0+300x120'}
      - {series: 'holdfast_request_duration_seconds_bucket{instance="n0", kind="write", le="0.25"}', values: '0+90x120'}
      - {series: 'holdfast_request_duration_seconds_bucket{instance="n0", kind="write", le="0.5"}', values: '0+100x120'}
      - {series: 'holdfast_request_duration_seconds_bucket{instance="n0", kind="write", le="+Inf"}', values: '0+100x120'}
      - {series: 'holdfast_disk_full{instance="n0"}', values: '1x120'}
      - {series: 'holdfast_disk_stall_seconds{instance="n0"}', values: '0+30x120'}
      - {series: 'holdfast_disk_free_bytes{instance="n0"}', values: '1e9-1e6x120'}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="HoldfastNodeDown"}', value: 1}
          - {labels: '{alertname="HoldfastNoLeader"}', value: 1}
          - {labels: '{alertname="HoldfastBareMajority"}', value: 1}
          - {labels: '{alertname="HoldfastGroupShortOfVoters"}', value: 1}
          - {labels: '{alertname="HoldfastStillRecovering"}', value: 1}
          - {labels: '{alertname="HoldfastRequestsFailing"}', value: 1}
          - {labels: '{alertname="HoldfastWritesSlow"}', value: 1}
          - {labels: '{alertname="HoldfastDiskFull"}', value: 1}
          - {labels: '{alertname="HoldfastDiskStalled"}', value: 1}
          - {labels: '{alertname="HoldfastDiskFilling"}', value: 1}

  - name: the loss of every node pages, and that of a zone's two does not
    interval: 30s
    input_series:
      - {series: 'up{job="holdfast", instance="n0"}', values: '0x30'}
      - {series: 'up{job="holdfast", instance="n1"}', values: '0x30'}
      - {series: 'up{job="holdfast", instance="n2"}', values: '1x19 0x10'}
      - {series: 'up{job="holdfast", instance="n3"}', values: '1x19 0x10'}
      - {series: 'up{job="holdfast", instance="n4"}', values: '1x19 0x10'}
    alert_rule_test:
      - alertname: HoldfastClusterDown
        eval_time: 9m
      - alertname: HoldfastClusterDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "at least half of the nodes do not answer Prometheus, or it lists none; run holdfast doctor"}

  - name: so does a list of targets that has become empty
    interval: 30s
    input_series:
      - {series: 'up{job="holdfast", instance="n0"}', values: '1x9 stale'}
    alert_rule_test:
      - alertname: HoldfastClusterDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: page, job: holdfast}
            exp_annotations: {summary: "at least half of the nodes do not answer Prometheus, or it lists none; run holdfast doctor"}

  - name: a dispute pages for as long as it lasts, and so does a member that sends no hash
    interval: 30s
    input_series:
      - {series: 'holdfast_replicas_in_dispute{instance="n0"}', values: '0x10 1x20'}
      - {series: 'holdfast_replicas_in_dispute{instance="n1"}', values: '0x10 1 0x20'}
      - {series: 'holdfast_replicas_in_dispute{instance="n2"}', values: '1x30'}
      - {series: 'holdfast_members_unchecked{instance="n3"}', values: '0x10 1x20'}
    promql_expr_test:
      - expr: 'count by (instance) (ALERTS{alertname="HoldfastReplicaUnchecked", alertstate="firing"})'
        eval_time: 10m
        exp_samples:
          - {labels: '{instance="n3"}', value: 1}
      - expr: 'count by (instance) (ALERTS{alertname="HoldfastReplicasDiffer", alertstate="firing"})'
        eval_time: 10m
        exp_samples:
          - {labels: '{instance="n0"}', value: 1}
          - {labels: '{instance="n2"}', value: 1}

  - name: a node that loses ground is named, and one that gains, is down or keeps up is not
    interval: 1m
    input_series:
      - {series: 'holdfast_peer_backlog_bytes{instance="n0", peer="n1"}', values: '0+1048576x20'}
      - {series: 'holdfast_peer_backlog_bytes{instance="n0", peer="n2"}', values: '9e9-1e8x20'}
      - {series: 'holdfast_peer_backlog_bytes{instance="n0", peer="n3"}', values: '0+1e8x20'}
      - {series: 'holdfast_peer_backlog_bytes{instance="n0", peer="n4"}', values: '0x20'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n1"}', values: '1x20'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n2"}', values: '1x20'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n3"}', values: '0x20'}
      - {series: 'holdfast_peer_up{instance="n0", peer="n4"}', values: '1x20'}
    alert_rule_test:
      - alertname: HoldfastNotCatchingUp
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: ticket, peer: n1}
            exp_annotations: {summary: n1 lacks 15MiB of log and is not gaining; run holdfast doctor --lines}

  - name: a history stays stale when the nodes restart, until a day has passed
    interval: 1m
    input_series:
      - {series: 'holdfast_history_age_seconds{instance="n0"}', values: '0x5 60+60x4 stale'}
    alert_rule_test:
      - alertname: HoldfastHistoryStale
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: the continuous backup is 15m 0s old; see the output of holdfast backup --follow}
      - alertname: HoldfastHistoryStale
        eval_time: 24h10m

  - name: a history is as old as the node that heard of it last says
    interval: 1m
    input_series:
      - {series: 'holdfast_history_age_seconds{instance="n0"}', values: '0+60x20'}
      - {series: 'holdfast_history_age_seconds{instance="n1"}', values: '2x9 60+60x10'}
    alert_rule_test:
      - alertname: HoldfastHistoryStale
        eval_time: 9m
      - alertname: HoldfastHistoryStale
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: the continuous backup is 3m 0s old; see the output of holdfast backup --follow}
