# For the metrics of `toruscast metrics --listen`. See docs/guide/monitoring.md, and docs/guide/runbook.md for
# what to do about each. One faulty node is a warning, since the cluster outvotes it; what stalls
# other nodes, or shows that the promises are at stake, is critical.
#
# One outage fires one alert. What many nodes can share is first recorded for each of them as a *symptom*.
# A symptom that has lasted is a *trouble*, and its alert counts and names the nodes.
# The alerts of an outage come gravest first. Each is silent while a graver one fires, unless one of its nodes
# got the symptom over two minutes after the graver one began, since that is another outage.
# The rules need a scrape and an evaluation at least once a minute, and must stay in one group, in this order.
groups:
  - name: toruscast
    rules:
      # The jobs that scrape toruscast. One is remembered while all its hosts are down, and Prometheus too.
      - record: toruscast:job
        expr: >-
          group by (job) (toruscast_up or up{job=~".*toruscast.*"})
          or last_over_time(toruscast:job[1w]) and on (job) up

      - record: toruscast:symptom
        labels: {trouble: down}
        expr: toruscast_up == 0 or up == 0 and on (job) toruscast:job
      # The cluster has lost its quorum if half of the nodes say so. Fewer nodes are cut off from it.
      - record: toruscast:symptom
        labels: {trouble: no-quorum}
        expr: >-
          toruscast_sentinels_working < toruscast_sentinels_needed
          and on (job) avg by (job) (toruscast_sentinels_working < bool toruscast_sentinels_needed) >= 0.5
      - record: toruscast:symptom
        labels: {trouble: cut-off}
        expr: >-
          toruscast_sentinels_working < toruscast_sentinels_needed
          unless on (job) toruscast:symptom{trouble="no-quorum"}
      # A node that is cut off is no witness, either of its own topics or of others'.
      - record: toruscast:symptom
        labels: {trouble: owner-down}
        expr: >-
          min by (job, topic)
          (toruscast_torus_owner_down unless on (job, instance) toruscast:symptom{trouble="cut-off"}) == 1
          or max by (job, topic)
          (toruscast_owner_up unless on (job, instance) toruscast:symptom{trouble="cut-off"}) == 0
      - record: toruscast:symptom
        labels: {trouble: stuck}
        expr: toruscast_stuck_seconds > 10
      - record: toruscast:symptom
        labels: {trouble: budget-spent}
        expr: toruscast_budget_left <= 0 < toruscast_fault_budget
      - record: toruscast:symptom
        labels: {trouble: few-sentinels}
        expr: toruscast_sentinels_working < toruscast_sentinels_needed + toruscast_fault_budget
      - record: toruscast:symptom
        labels: {trouble: catching-up}
        expr: toruscast_state{state="catching-up"} == 1
      - record: toruscast:symptom
        labels: {trouble: state-missing}
        expr: toruscast_state_missing > 0
      - record: toruscast:symptom
        labels: {trouble: apply-unwell}
        expr: toruscast_appliers_unwell > 0
      - record: toruscast:symptom
        labels: {trouble: corrupting}
        expr: sum by (job, cable) (increase(toruscast_link_damaged_records_total[10m])) > 0
      # Both ends must say so, or it is a node that is down or cut off.
      - record: toruscast:symptom
        labels: {trouble: link-down}
        expr: >-
          count by (job, cable) (toruscast_link_up == 0 unless on (job, instance) toruscast:symptom{trouble="cut-off"}) == 2
          unless on (job, cable) toruscast:symptom{trouble="corrupting"}
      - record: toruscast:symptom
        labels: {trouble: flapping}
        expr: >-
          max by (job, cable) (increase(toruscast_link_connects_total[10m])) > 5
          unless on (job, cable) toruscast:symptom{trouble="corrupting"}

      # When each symptom began. A window of samples would not do, since it may hold no scrape.
      - record: toruscast:since
        expr: toruscast:since and toruscast:symptom or timestamp(toruscast:symptom)
      # The value is still the time at which the symptom began. Being cut off explains much else of that node.
      - record: toruscast:trouble
        expr: >-
          toruscast:since{trouble=~"no-quorum|owner-down|corrupting|flapping"}
          or toruscast:since{trouble="cut-off"} <= time() - 60
          or toruscast:since{trouble=~"down|apply-unwell|link-down"} <= time() - 90
          or toruscast:since{trouble="state-missing"} <= time() - 240
          or (
            (toruscast:since{trouble=~"stuck|few-sentinels"} or toruscast:since{trouble="budget-spent"} <= time() - 45)
            unless on (job, instance) toruscast:since{trouble="cut-off"} <= time() - 60
          ) or (
            toruscast:since{trouble="catching-up"} <= time() - 240
            unless on (job, instance) toruscast:since{trouble=~"no-quorum|cut-off|stuck"} <= time() - 60
          )
      # When the first and the last of each trouble's nodes got it.
      - record: toruscast:first
        expr: min by (job, trouble) (toruscast:trouble)
      - record: toruscast:last
        expr: max by (job, trouble) (toruscast:trouble)

      - alert: ToruscastNoQuorum
        expr: count by (job, trouble) (toruscast:trouble{trouble="no-quorum"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "nodes that hear no quorum of the sentinels: {{ $value }}"
          which: &which >-
            {{ range $i, $each := printf "topk(32, toruscast:trouble{job=%q, trouble=%q})" $labels.job $labels.trouble
            | query | sortByLabel "topic" | sortByLabel "cable" | sortByLabel "instance" }}{{ if $i }}, {{ end
            }}{{ .Labels.instance }}{{ .Labels.cable }}{{ .Labels.topic }}{{ end }}
          down: &down >-
            {{ range $i, $each := printf "topk(32, toruscast:symptom{job=%q, trouble=%q})" $labels.job "down"
            | query | sortByLabel "topic" | sortByLabel "cable" | sortByLabel "instance" }}{{ if $i }}, {{ end
            }}{{ .Labels.instance }}{{ .Labels.cable }}{{ .Labels.topic }}{{ end }}
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastnoquorum'

      - alert: ToruscastOwnerDown
        expr: >-
          count by (job, trouble) (toruscast:trouble{trouble="owner-down"})
          unless on (job) toruscast:last{trouble="owner-down"} - 120 <= on (job) max by (job)
          (toruscast:first{trouble=~"no-quorum"} and on (job, trouble) ALERTS{alertstate="firing"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "state topics whose owner is down: {{ $value }}"
          which: *which
          down: *down
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastownerdown'

      - alert: ToruscastCutOff
        expr: >-
          count by (job, trouble) (toruscast:trouble{trouble="cut-off"})
          unless on (job) toruscast:last{trouble="cut-off"} - 120 <= on (job) max by (job)
          (toruscast:first{trouble=~"no-quorum|owner-down"} and on (job, trouble) ALERTS{alertstate="firing"})
        labels: {severity: critical}
        annotations:
          summary: "nodes that are cut off from the quorum: {{ $value }}"
          which: *which
          down: *down
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastcutoff'

      - alert: ToruscastStuck
        expr: >-
          count by (job, trouble) (toruscast:trouble{trouble="stuck"})
          unless on (job) toruscast:last{trouble="stuck"} - 120 <= on (job) max by (job)
          (toruscast:first{trouble=~"no-quorum|owner-down|cut-off"} and on (job, trouble) ALERTS{alertstate="firing"})
        labels: {severity: critical}
        annotations:
          summary: "nodes that cannot decide a message: {{ $value }}"
          which: *which
          down: *down
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscaststuck'

      - alert: ToruscastBudgetSpent
        expr: >-
          count by (job, trouble) (toruscast:trouble{trouble="budget-spent"})
          unless on (job) toruscast:last{trouble="budget-spent"} - 120 <= on (job) max by (job)
          (toruscast:first{trouble=~"no-quorum|owner-down|cut-off|stuck"} and on (job, trouble) ALERTS{alertstate="firing"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "nodes that one more fault may stall: {{ $value }}"
          which: *which
          down: *down
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastbudgetspent'

      - alert: ToruscastFewSentinels
        expr: >-
          count by (job, trouble) (toruscast:trouble{trouble="few-sentinels"})
          unless on (job) toruscast:last{trouble="few-sentinels"} - 120 <= on (job) max by (job)
          (toruscast:first{trouble=~"no-quorum|owner-down|cut-off|stuck|budget-spent"} and on (job, trouble) ALERTS{alertstate="firing"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "nodes that hear few sentinels more than a quorum: {{ $value }}"
          which: *which
          down: *down
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastfewsentinels'

      # The count is a label, so that a node which has long been down hides no new outage.
      # Each change of it would begin a `for` again, so there is none.
      - alert: ToruscastDown
        expr: >-
          count_values by (job, trouble) ("nodes", count by (job, trouble) (toruscast:trouble{trouble="down"}))
          unless on (job) toruscast:last{trouble="down"} - 120 <= on (job) max by (job)
          (toruscast:first{trouble=~"no-quorum|owner-down|cut-off|stuck|budget-spent|few-sentinels"} and on (job, trouble) ALERTS{alertstate="firing"})
        labels: {severity: warning}
        annotations:
          summary: "nodes that do not answer: {{ $labels.nodes }}"
          which: *which
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastdown'

      - alert: ToruscastCatchingUp
        expr: count by (job, trouble) (toruscast:trouble{trouble="catching-up"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "nodes that are behind the cluster: {{ $value }}"
          which: *which
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastcatchingup'

      - alert: ToruscastStateMissing
        expr: count by (job, trouble) (toruscast:trouble{trouble="state-missing"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "nodes that lack part of the current state: {{ $value }}"
          which: *which
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscaststatemissing'

      # A restart or a retry may mend it, so it gets two minutes.
      - alert: ToruscastApplyUnwell
        expr: count by (job, trouble) (toruscast:trouble{trouble="apply-unwell"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "nodes with an apply that is failing, stuck or dead: {{ $value }}"
          which: *which
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastapplyunwell'

      - alert: ToruscastCableCorrupts
        expr: toruscast:trouble{trouble="corrupting"}
        labels: {severity: warning}
        annotations:
          summary: "the cable from {{ $labels.cable }} damages records"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastcablecorrupts'

      - alert: ToruscastLinkDown
        expr: count by (job, trouble) (toruscast:trouble{trouble="link-down"})
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "cables that are down between running nodes: {{ $value }}"
          which: *which
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastlinkdown'

      - alert: ToruscastLinkFlapping
        expr: count by (job, trouble) (toruscast:trouble{trouble="flapping"})
        labels: {severity: warning}
        annotations:
          summary: "cables that keep reconnecting: {{ $value }}"
          which: *which
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastlinkflapping'

      - alert: ToruscastDiskHung
        expr: toruscast_disk_wait_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "the disk of {{ $labels.instance }} does not finish its writes"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastdiskhung'

      - alert: ToruscastAlarm
        expr: toruscast_alarms > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw a compromised controller, or liars beyond the budget"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastalarm'

      - alert: ToruscastForked
        expr: toruscast_state{state="forked"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has another history of a stream than the cluster"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastforked'

      - alert: ToruscastBehindRetention
        expr: toruscast_state{state="behind-retention"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} needs messages that its neighbours no longer keep"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastbehindretention'

      - alert: ToruscastControllerRecovering
        expr: >-
          toruscast_state{state="recovering"} == 1
          unless on (job, instance) toruscast:since{trouble=~"no-quorum|cut-off"} <= time() - 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "the controller {{ $labels.instance }} takes no publishes"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastcontrollerrecovering'

      - alert: ToruscastFallingBehind
        expr: toruscast_retention_left_seconds > 0 < 3600
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "retention will pass {{ $labels.instance }} in {{ $value | humanizeDuration }}"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastfallingbehind'

      # The controllers trace forgeries to their origin, and each may find the same liar.
      # If the site gives its targets a label `node`, Prometheus renames ours.
      - alert: ToruscastLiar
        expr: >-
          max by (job, cluster, node)
          (label_replace(toruscast_torus_node_unwell{condition="lying"}, "node", "$1", "exported_node", "(.+)")) == 1
        labels: {severity: warning}
        annotations:
          summary: "node {{ $labels.node }} of {{ $labels.cluster }} forges messages"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastliar'

      - alert: ToruscastTooManyLiars
        expr: max by (job, cluster) (toruscast_torus_beyond_budget) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster }} has more liars than its fault budget"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscasttoomanyliars'

      # The nodes that outvote a forgery are innocent, so this is one alert, and names none of them.
      - alert: ToruscastBadCopies
        expr: >-
          count by (job) (sum without (port, cable) (increase(toruscast_link_bad_copies_total[5m])) > 0)
          unless on (job) toruscast_torus_node_unwell{condition="lying"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have outvoted forged copies, and no liar is named yet"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastbadcopies'

      - alert: ToruscastBadFrames
        expr: increase(toruscast_link_bad_frames_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "the neighbour on {{ $labels.port }} of {{ $labels.instance }} breaks the protocol"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastbadframes'

      - alert: ToruscastLogDamaged
        expr: toruscast_log_has_holes == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "the log of {{ $labels.instance }} has holes that are not yet filled"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastlogdamaged'

      - alert: ToruscastDiskTooSmall
        expr: toruscast_log_limited_by_disk == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for as much history as it should keep"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastdisktoosmall'

      # Each controller names the same nodes, or -1 for none.
      - alert: ToruscastSlowNodes
        expr: min by (job, cluster) (toruscast_slow_node{rank="0"} >= 0)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "node {{ $value | printf \"%.0f\" }} is the slowest of those that will make publishers wait, or miss messages"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastslownodes'

      - alert: ToruscastHeldBack
        expr: rate(toruscast_held_back_seconds_total[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "the publishers on {{ $labels.instance }} mostly wait for slow nodes"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastheldback'

      - alert: ToruscastCrawling
        expr: avg_over_time(toruscast_crawling[2m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "the messages of {{ $labels.instance }} reach the torus seconds late"
          runbook_url: '{{ or $externalLabels.runbook "file:///usr/share/doc/toruscast/docs/guide/runbook.md" }}#toruscastcrawling'
