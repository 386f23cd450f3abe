# For `promtool test rules`. Each alert is quiet at first, and then fires for node a. It never does
# for node b, whose trouble is brief, old or none at all.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'toruscast_up{instance="a"}', values: '1 1 0x5'}
      - {series: 'toruscast_up{instance="b"}', values: '1x7'}
    alert_rule_test:
      - {alertname: ToruscastDown, eval_time: 2m}
      - alertname: ToruscastDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {trouble: down, severity: warning, nodes: "1"}
            exp_annotations:
              summary: "nodes that do not answer: 1"
              which: "a"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastdown

  - interval: 1m
    input_series:
      - {series: 'toruscast_stuck_seconds{instance="a"}', values: '0 0 3 63x4'}
      - {series: 'toruscast_stuck_seconds{instance="b"}', values: '0 3 0 9 0x3'}
    alert_rule_test:
      - {alertname: ToruscastStuck, eval_time: 2m}
      - alertname: ToruscastStuck
        eval_time: 4m
        exp_alerts:
          - exp_labels: {trouble: stuck, severity: critical}
            exp_annotations:
              summary: "nodes that cannot decide a message: 1"
              which: "a"
              down: ""
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscaststuck

  - interval: 1m
    input_series:
      - {series: 'toruscast_alarms{instance="a"}', values: '0 0 1x5'}
      - {series: 'toruscast_alarms{instance="b"}', values: '0x7'}
    alert_rule_test:
      - {alertname: ToruscastAlarm, eval_time: 1m}
      - alertname: ToruscastAlarm
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "a saw a compromised controller, or liars beyond the budget"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastalarm

  - interval: 1m
    input_series:
      - {series: 'toruscast_state{instance="a", state="forked"}', values: '0 0 1x5'}
      - {series: 'toruscast_state{instance="b", state="forked"}', values: '0x7'}
      - {series: 'toruscast_state{instance="b", state="ready"}', values: '1x7'}
    alert_rule_test:
      - {alertname: ToruscastForked, eval_time: 1m}
      - alertname: ToruscastForked
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical, state: forked}
            exp_annotations:
              summary: "a has another history of a stream than the cluster"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastforked

  - interval: 1m
    input_series:
      - {series: 'toruscast_state{instance="a", state="behind-retention"}', values: '0 0 1x5'}
      - {series: 'toruscast_state{instance="b", state="behind-retention"}', values: '0x7'}
    alert_rule_test:
      - {alertname: ToruscastBehindRetention, eval_time: 1m}
      - alertname: ToruscastBehindRetention
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical, state: "behind-retention"}
            exp_annotations:
              summary: "a needs messages that its neighbours no longer keep"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastbehindretention

  - interval: 1m
    input_series:
      - {series: 'toruscast_state{instance="a", state="recovering"}', values: '0 0 1x5'}
      - {series: 'toruscast_state{instance="b", state="recovering"}', values: '0 0 0 0 1 0'}
    alert_rule_test:
      - {alertname: ToruscastControllerRecovering, eval_time: 2m}
      - alertname: ToruscastControllerRecovering
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical, state: "recovering"}
            exp_annotations:
              summary: "the controller a takes no publishes"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastcontrollerrecovering

  - interval: 1m
    input_series:
      - {series: 'toruscast_state{instance="a", state="catching-up"}', values: '1x9'}
      - {series: 'toruscast_state{instance="b", state="catching-up"}', values: '1 1 1 0x6'}
    alert_rule_test:
      - {alertname: ToruscastCatchingUp, eval_time: 4m}
      - alertname: ToruscastCatchingUp
        eval_time: 6m
        exp_alerts:
          - exp_labels: {trouble: catching-up, severity: warning}
            exp_annotations:
              summary: "nodes that are behind the cluster: 1"
              which: "a"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastcatchingup

  - interval: 1m
    input_series:
      - {series: 'toruscast_retention_left_seconds{instance="a"}', values: '600x3'}
      - {series: 'toruscast_retention_left_seconds{instance="b"}', values: 'Inf Inf Inf Inf'}
      - {series: 'toruscast_retention_left_seconds{instance="c"}', values: '0x3'}
    alert_rule_test:
      - alertname: ToruscastFallingBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "retention will pass a in 10m 0s"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastfallingbehind

  - interval: 1m
    input_series:
      - {series: 'toruscast_budget_left{instance="a"}', values: '2 1 0x5'}
      - {series: 'toruscast_budget_left{instance="b"}', values: '0x7'}
      - {series: 'toruscast_fault_budget{instance="a"}', values: '2x7'}
      - {series: 'toruscast_fault_budget{instance="b"}', values: '0x7'}
    alert_rule_test:
      - {alertname: ToruscastBudgetSpent, eval_time: 2m}
      - alertname: ToruscastBudgetSpent
        eval_time: 4m
        exp_alerts:
          - exp_labels: {trouble: budget-spent, severity: critical}
            exp_annotations:
              summary: "nodes that one more fault may stall: 1"
              which: "a"
              down: ""
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastbudgetspent

  - interval: 1m
    input_series:
      - {series: 'toruscast_link_up{instance="a", port="+x", cable="a to c"}', values: '1 0x6'}
      - {series: 'toruscast_link_up{instance="c", port="-x", cable="a to c"}', values: '1 0x6'}
      - {series: 'toruscast_link_up{instance="b", port="+x", cable="b to d"}', values: '1 1 1 0 0 1'}
      - {series: 'toruscast_link_up{instance="d", port="-x", cable="b to d"}', values: '1 1 1 0 0 1'}
    alert_rule_test:
      - {alertname: ToruscastLinkDown, eval_time: 2m}
      - alertname: ToruscastLinkDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {trouble: link-down, severity: warning}
            exp_annotations:
              summary: "cables that are down between running nodes: 1"
              which: "a to c"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastlinkdown

  - interval: 1m
    input_series:
      - {series: 'toruscast_link_connects_total{instance="a", port="+x", cable="a to c"}', values: '1+1x12'}
      - {series: 'toruscast_link_connects_total{instance="b", port="+x", cable="b to d"}', values: '40x5 1 2x5'}
    alert_rule_test:
      - {alertname: ToruscastLinkFlapping, eval_time: 2m}
      - alertname: ToruscastLinkFlapping
        eval_time: 11m
        exp_alerts:
          - exp_labels: {trouble: flapping, severity: warning}
            exp_annotations:
              summary: "cables that keep reconnecting: 1"
              which: "a to c"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastlinkflapping

  - interval: 1m
    input_series:
      - {series: 'toruscast_link_bad_copies_total{instance="a", port="+x"}', values: '0x6 3x3'}
      - {series: 'toruscast_link_bad_copies_total{instance="b", port="+x"}', values: '9x10'}
      - {series: 'toruscast_link_bad_copies_total{instance="c", port="+x"}', values: '0x6 1x3'}
      - {series: 'toruscast_torus_node_unwell{instance="a", cluster="h", node="cn7", condition="lying"}', values: '_x9 1'}
      - {series: 'toruscast_torus_node_unwell{instance="b", cluster="h", node="cn7", condition="lying"}', values: '_x9 1'}
      - {series: 'toruscast_torus_node_unwell{instance="b", cluster="h", node="cn8", condition="dead"}', values: '1x9'}
      - {series: 'toruscast_torus_beyond_budget{instance="c", cluster="h"}', values: '0x8 1'}
    alert_rule_test:
      - {alertname: ToruscastBadCopies, eval_time: 6m}
      - alertname: ToruscastBadCopies
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "2 nodes have outvoted forged copies, and no liar is named yet"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastbadcopies
      - {alertname: ToruscastLiar, eval_time: 8m}
      - {alertname: ToruscastTooManyLiars, eval_time: 8m}
      - {alertname: ToruscastBadCopies, eval_time: 9m}
      - alertname: ToruscastLiar
        eval_time: 9m
        exp_alerts:
          - exp_labels: {cluster: h, node: cn7, severity: warning}
            exp_annotations:
              summary: "node cn7 of h forges messages"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastliar
      - alertname: ToruscastTooManyLiars
        eval_time: 9m
        exp_alerts:
          - exp_labels: {cluster: h, severity: critical}
            exp_annotations:
              summary: "h has more liars than its fault budget"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscasttoomanyliars

  - interval: 1m
    input_series:
      - {series: 'toruscast_link_bad_frames_total{instance="a", port="+x"}', values: '0x6 3x3'}
      - {series: 'toruscast_link_bad_frames_total{instance="b", port="+x"}', values: '9x10'}
    alert_rule_test:
      - {alertname: ToruscastBadFrames, eval_time: 6m}
      - alertname: ToruscastBadFrames
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, port: "+x"}
            exp_annotations:
              summary: "the neighbour on +x of a breaks the protocol"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastbadframes

  - interval: 1m
    input_series:
      - {series: 'toruscast_log_has_holes{instance="a"}', values: '1x9'}
      - {series: 'toruscast_log_has_holes{instance="b"}', values: '1 1 0x7'}
    alert_rule_test:
      - {alertname: ToruscastLogDamaged, eval_time: 4m}
      - alertname: ToruscastLogDamaged
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "the log of a has holes that are not yet filled"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastlogdamaged

  - interval: 1m
    input_series:
      - {series: 'toruscast_disk_wait_seconds{instance="a"}', values: '0 30+60x8'}
      - {series: 'toruscast_disk_wait_seconds{instance="b"}', values: '2x9'}
      - {series: 'toruscast_log_limited_by_disk{instance="a"}', values: '1x9'}
      - {series: 'toruscast_log_limited_by_disk{instance="b"}', values: '0x9'}
      - {series: 'toruscast_state_missing{instance="a"}', values: '1x9'}
      - {series: 'toruscast_state_missing{instance="b"}', values: '1 1 0x7'}
    alert_rule_test:
      - alertname: ToruscastDiskHung
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "the disk of a does not finish its writes"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastdiskhung
      - alertname: ToruscastDiskTooSmall
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "a has no room for as much history as it should keep"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastdisktoosmall
      - {alertname: ToruscastStateMissing, eval_time: 4m}
      - alertname: ToruscastStateMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {trouble: state-missing, severity: warning}
            exp_annotations:
              summary: "nodes that lack part of the current state: 1"
              which: "a"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscaststatemissing

  - interval: 1m
    input_series:
      - {series: 'toruscast_held_back_seconds_total{instance="a"}', values: '0+55x12'}
      - {series: 'toruscast_held_back_seconds_total{instance="b"}', values: '0 0 60x10'}
    alert_rule_test:
      - {alertname: ToruscastHeldBack, eval_time: 5m}
      - alertname: ToruscastHeldBack
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "the publishers on a mostly wait for slow nodes"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastheldback

  - interval: 1m
    input_series:
      - {series: 'toruscast_slow_node{instance="a", rank="0"}', values: '_ _ 1300x5'}
      - {series: 'toruscast_slow_node{instance="a", rank="1"}', values: '_ _ 7x5'}
      - {series: 'toruscast_slow_node{instance="b", rank="0"}', values: '-1 -1 1300x5'}
    alert_rule_test:
      - {alertname: ToruscastSlowNodes, eval_time: 1m}
      - alertname: ToruscastSlowNodes
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "node 1300 is the slowest of those that will make publishers wait, or miss messages"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastslownodes

  - interval: 1m
    input_series:
      - {series: 'toruscast_crawling{instance="a"}', values: '1x5'}
      - {series: 'toruscast_crawling{instance="b"}', values: '0 0 0 1 0 0'}
    alert_rule_test:
      - {alertname: ToruscastCrawling, eval_time: 1m}
      - alertname: ToruscastCrawling
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "the messages of a reach the torus seconds late"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastcrawling

  - interval: 1m
    input_series:
      - {series: 'toruscast_appliers_unwell{instance="a"}', values: '1 1 1 1'}
      - {series: 'toruscast_appliers_unwell{instance="b"}', values: '1 0 0 0'}
    alert_rule_test:
      - {alertname: ToruscastApplyUnwell, eval_time: 1m}
      - alertname: ToruscastApplyUnwell
        eval_time: 3m
        exp_alerts:
          - exp_labels: {trouble: apply-unwell, severity: critical}
            exp_annotations:
              summary: "nodes with an apply that is failing, stuck or dead: 1"
              which: "a"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastapplyunwell

  - interval: 1m
    input_series:
      - {series: 'toruscast_sentinels_working{instance="a"}', values: '16 12x6 10x3'}
      - {series: 'toruscast_sentinels_working{instance="b"}', values: '16 0 13x9'}
      - {series: 'toruscast_sentinels_needed{instance="a"}', values: '11x11'}
      - {series: 'toruscast_sentinels_needed{instance="b"}', values: '11x11'}
      - {series: 'toruscast_fault_budget{instance="a"}', values: '2x11'}
      - {series: 'toruscast_fault_budget{instance="b"}', values: '2x11'}
    alert_rule_test:
      - {alertname: ToruscastFewSentinels, eval_time: 4m}
      - alertname: ToruscastFewSentinels
        eval_time: 7m
        exp_alerts:
          - exp_labels: {trouble: few-sentinels, severity: warning}
            exp_annotations:
              summary: "nodes that hear few sentinels more than a quorum: 1"
              which: "a"
              down: ""
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastfewsentinels
      - {alertname: ToruscastNoQuorum, eval_time: 7m}
      - alertname: ToruscastNoQuorum
        eval_time: 10m
        exp_alerts:
          - exp_labels: {trouble: no-quorum, severity: critical}
            exp_annotations:
              summary: "nodes that hear no quorum of the sentinels: 1"
              which: "a"
              down: ""
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastnoquorum

  # Two nodes die, and one of their neighbours loses a link. Later a second link of it goes, and then the quorum.
  - interval: 15s
    input_series:
      - {series: 'toruscast_up{job="t", instance="a"}', values: '1 0x99'}
      - {series: 'toruscast_up{job="t", instance="b"}', values: '1 0x99'}
      - {series: 'toruscast_link_up{job="t", instance="c", port="+x", cable="a to c"}', values: '1 0x99'}
      - {series: 'toruscast_budget_left{job="t", instance="c"}', values: '2 1x23 0x75'}
      - {series: 'toruscast_fault_budget{job="t", instance="c"}', values: '2x100'}
      - {series: 'toruscast_sentinels_working{job="t", instance="c"}', values: '16x48 10x51'}
      - {series: 'toruscast_sentinels_needed{job="t", instance="c"}', values: '11x100'}
      - {series: 'toruscast_sentinels_working{job="t", instance="d"}', values: '16x48 10x51'}
      - {series: 'toruscast_sentinels_needed{job="t", instance="d"}', values: '11x100'}
      - {series: 'toruscast_state{job="t", instance="c", state="catching-up"}', values: '0x48 1x51'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="ToruscastDown"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="ToruscastBudgetSpent"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 24m
        exp_samples: [{labels: '{alertname="ToruscastNoQuorum"}', value: 1}]
    alert_rule_test:
      - alertname: ToruscastNoQuorum
        eval_time: 24m
        exp_alerts:
          - exp_labels: {job: t, trouble: no-quorum, severity: critical}
            exp_annotations:
              summary: "nodes that hear no quorum of the sentinels: 2"
              which: "c, d"
              down: "a, b"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastnoquorum

  # The roll call misses the owner of routes, and only its neighbours that of policy. That of quota has lost a cable.
  - interval: 15s
    input_series:
      - {series: 'toruscast_up{job="t", instance="a"}', values: '1 0x40'}
      - {series: 'toruscast_torus_owner_down{job="t", instance="b", topic="routes"}', values: '0 1x40'}
      - {series: 'toruscast_owner_up{job="t", instance="c", topic="policy"}', values: '1 0x40'}
      - {series: 'toruscast_owner_up{job="t", instance="c", topic="quota"}', values: '1 0x40'}
      - {series: 'toruscast_owner_up{job="t", instance="d", topic="quota"}', values: '1x41'}
    external_labels: {runbook: "https://wiki/runbook"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="ToruscastOwnerDown"}', value: 1}]
    alert_rule_test:
      - alertname: ToruscastOwnerDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: t, trouble: owner-down, severity: critical}
            exp_annotations:
              summary: "state topics whose owner is down: 2"
              which: "policy, routes"
              down: "a"
              runbook_url: https://wiki/runbook#toruscastownerdown

  # Each damaged record ends a connection.
  - interval: 15s
    input_series:
      - {series: 'toruscast_link_connects_total{instance="a", cable="a to b"}', values: '0+1x40'}
      - {series: 'toruscast_link_damaged_records_total{instance="a", cable="a to b"}', values: '0+1x40'}
      - {series: 'toruscast_link_connects_total{instance="b", cable="a to b"}', values: '0+1x40'}
      - {series: 'toruscast_link_damaged_records_total{instance="b", cable="a to b"}', values: '0+1x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="ToruscastCableCorrupts"}', value: 1}]
    alert_rule_test:
      - alertname: ToruscastCableCorrupts
        eval_time: 9m
        exp_alerts:
          - exp_labels: {cable: a to b, trouble: corrupting, severity: warning}
            exp_annotations:
              summary: "the cable from a to b damages records"
              runbook_url: file:///usr/share/doc/toruscast/docs/guide/runbook.md#toruscastcablecorrupts

  # The site's own label `node` has displaced the exporter's.
  - interval: 1m
    input_series:
      - {series: 'toruscast_torus_node_unwell{cluster="h", node="cn0", exported_node="cn7", condition="lying"}', values: '1 1'}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="ToruscastLiar"})
        eval_time: 1m
        exp_samples: [{labels: '{node="cn7"}', value: 1}]
