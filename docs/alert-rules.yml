# Example Prometheus rules for a job named "wavelength" that scrapes /metrics on every node.
# runbook.md has a row for each alert.
groups:
  - name: wavelength
    rules:
      - alert: WavelengthNotAdmitting
        # A shard whose controllers are all down exports nothing, hence the last two terms.
        expr: >-
          max by (shard) (wavelength_leader) == 0 or min by (shard) (wavelength_log_stalled) == 1
          or max by (shard) (wavelength_responding_controllers) == 0 or absent(wavelength_leader)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ if $labels.shard }}Shard {{ $labels.shard }} cannot write its log{{ else }}No
            controller responds{{ end }}
      - alert: WavelengthStreamsSuspended
        expr: wavelength_suspended_streams > 0
        labels: {severity: critical}
        annotations: {summary: "A capacity drop has suspended {{ $value }} streams"}
      - alert: WavelengthNodeDown
        expr: up{job="wavelength"} == 0 or wavelength_node_streams{availability="unreachable"} >= 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ or $labels.node $labels.instance }} does not respond"}
      - alert: WavelengthStreamsUnprotected
        expr: wavelength_resource_unprotected_streams{resource=~".*/egress"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} streams on {{ $labels.resource }} have no backup"}
      - alert: WavelengthRefusingViewers
        expr: >-
          max by (resource) (rate(wavelength_refusals_total{reason=~"no_.*|queue_.*"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Plays are refused for lack of {{ $labels.resource }}"}
      - alert: WavelengthSlowDecisions
        expr: >-
          histogram_quantile(0.99, rate(wavelength_call_seconds_bucket{call="play"}[5m])) > 0.025
          or rate(wavelength_shed_calls_total[5m]) > 0
          or rate(wavelength_relay_shed_calls_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} decides slowly or sheds calls"}
      - alert: WavelengthAuditNotReplicated
        expr: increase(wavelength_audit_forced_trims_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has the only copy of some audit events"}
      - alert: WavelengthAuditFailing
        expr: increase(wavelength_audit_errors_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit archive"}
      - alert: WavelengthTitlesUnavailable
        expr: max(wavelength_catalog_unavailable_titles) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} titles are on no connected origin"}
      - alert: WavelengthTitlesUnderReplicated
        expr: max(wavelength_catalog_under_replicated_titles) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} titles have too few intact replicas"}
  # wavelength_problem_viewers has one series for each problem that `wavelength status` lists.
  - name: wavelength-problems
    rules:
      - alert: WavelengthLinkOvercommitted
        expr: sum by (resource) (wavelength_problem_viewers{kind="overcommitted"})
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Reservations exceed the capacity of {{ $labels.resource }}"}
      - alert: WavelengthLinkDropped
        expr: sum by (resource) (wavelength_problem_viewers{kind=~"link_dropped|disk_slowed"})
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.resource }} has lost
            {{ with printf "max(wavelength_resource_loss_ratio{resource=%q}) > 0" $labels.resource
            | query }}{{ . | first | value | humanizePercentage }} of its {{ end }}capacity, which
            affects {{ $value }} viewers
      - alert: WavelengthViewersStalling
        expr: sum(wavelength_problem_viewers{kind="viewers_stalled"})
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} viewers reported stalls in the last minute"}
      - alert: WavelengthNodeFailing
        expr: >-
          sum by (kind, resource)
          (wavelength_problem_viewers{kind=~"(node|controller|store)_down|node_quarantined"})
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.resource }}: {{ $labels.kind }}, which affects {{ $value }} viewers"
  - name: wavelength-nodes
    rules:
      - alert: WavelengthReplicaDamaged
        expr: increase(wavelength_origin_damaged_files_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged files on its disk"}
      - alert: WavelengthDiskAlmostFull
        expr: wavelength_disk_available_bytes / wavelength_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
      - alert: WavelengthCertificateExpiring
        expr: (wavelength_certificate_expiry_timestamp_seconds - time()) / 86400 < 21
        labels: {severity: warning}
        annotations:
          summary: >-
            The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in
            {{ $value | printf "%.0f" }} days
      - alert: WavelengthCredentialReloadFailed
        expr: wavelength_credential_reload_failed == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} still uses its previous credentials"}
