# For the metrics of `toruscast metrics --listen`. See docs/guide/monitoring.md, and docs/guide/runbook.md for
# what to do about each. One faulty node is a warning, since the cluster outvotes it; what stalls
# other nodes, or shows that the promises are at stake, is critical.
groups:
  - name: toruscast
    rules:
      - alert: ToruscastDown
        expr: toruscast_up == 0 or up{job="toruscast"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: ToruscastStuck
        expr: toruscast_stuck_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot decide a message"

      - alert: ToruscastDiskHung
        expr: toruscast_disk_wait_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "the disk of {{ $labels.instance }} does not finish its writes"

      - alert: ToruscastAlarm
        expr: toruscast_alarms > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw a compromised controller, or liars beyond the budget"

      - alert: ToruscastForked
        expr: toruscast_state{state="forked"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has another history of a stream than the cluster"

      - alert: ToruscastBehindRetention
        expr: toruscast_state{state="behind-retention"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} needs messages that its neighbours no longer keep"

      - alert: ToruscastControllerRecovering
        expr: toruscast_state{state="recovering"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "the controller {{ $labels.instance }} takes no publishes"

      - alert: ToruscastCatchingUp
        expr: toruscast_state{state="catching-up"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind the cluster"

      - alert: ToruscastFallingBehind
        expr: toruscast_retention_left_seconds > 0 < 3600
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "retention will pass {{ $labels.instance }} in {{ $value | humanizeDuration }}"

      - alert: ToruscastBudgetSpent
        expr: toruscast_budget_left <= 0 and toruscast_budget_left < toruscast_fault_budget
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "one more fault beside {{ $labels.instance }} may stall it"

      - alert: ToruscastFewSentinels
        expr: toruscast_sentinels_working < toruscast_sentinels_needed + toruscast_fault_budget
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears few sentinels more than a quorum"

      - alert: ToruscastNoQuorum
        expr: toruscast_sentinels_working < toruscast_sentinels_needed
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears no quorum of the sentinels"

      - alert: ToruscastLinkDown
        expr: toruscast_link_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "link {{ $labels.port }} of {{ $labels.instance }} is down"

      - alert: ToruscastLinkFlapping
        expr: increase(toruscast_link_connects_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "link {{ $labels.port }} of {{ $labels.instance }} keeps reconnecting"

      # The controllers trace forgeries to their origin, and each may find the same liar.
      - alert: ToruscastLiar
        expr: max by (job, cluster, node) (toruscast_torus_node_unwell{condition="lying"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "node {{ $labels.node }} of {{ $labels.cluster }} forges messages"

      - alert: ToruscastTooManyLiars
        expr: max by (job, cluster) (toruscast_torus_beyond_budget) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster }} has more liars than its fault budget"

      # The nodes that outvote a forgery are innocent, so this is one alert, and names none of them.
      - alert: ToruscastBadCopies
        expr: >-
          count by (job) (sum without (port) (increase(toruscast_link_bad_copies_total[5m])) > 0)
          unless on (job) toruscast_torus_node_unwell{condition="lying"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have outvoted forged copies, and no liar is named yet"

      - alert: ToruscastBadFrames
        expr: increase(toruscast_link_bad_frames_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "the neighbour on {{ $labels.port }} of {{ $labels.instance }} breaks the protocol"

      - alert: ToruscastLogDamaged
        expr: toruscast_log_has_holes == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "the log of {{ $labels.instance }} has holes that are not yet filled"

      - alert: ToruscastDiskTooSmall
        expr: toruscast_log_limited_by_disk == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for as much history as it should keep"

      - alert: ToruscastStateMissing
        expr: toruscast_state_missing > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks part of the current state"

      - alert: ToruscastHeldBack
        expr: rate(toruscast_held_back_seconds_total[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "the publishers on {{ $labels.instance }} mostly wait for slow nodes"

      - alert: ToruscastCrawling
        expr: avg_over_time(toruscast_crawling[2m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "the messages of {{ $labels.instance }} reach the torus seconds late"

      # A restart or a retry may mend it, so it gets two minutes.
      - alert: ToruscastApplyUnwell
        expr: toruscast_appliers_unwell > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "an apply on {{ $labels.instance }} is failing, stuck or dead"
