# Example Prometheus rules for a job named "wavelength" that scrapes /metrics on every node.
# runbook.md has a row for each alert.
groups:
  - name: wavelength
    rules:
      - alert: WavelengthNotAdmitting
        expr: >-
          max by (shard) (wavelength_leader) == 0 or min by (shard) (wavelength_log_stalled) == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} cannot write its log"}
      - alert: WavelengthStreamsSuspended
        expr: wavelength_suspended_streams > 0
        labels: {severity: critical}
        annotations: {summary: "A capacity drop has suspended {{ $value }} streams"}
      - alert: WavelengthLinkOvercommitted
        expr: wavelength_resource_reserved_bps > wavelength_resource_limit_bps
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Reservations exceed the capacity of {{ $labels.resource }}"}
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
          max by (resource) (rate(wavelength_refusals_total{reason=~"no_.*|queue_full"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Plays are refused for lack of {{ $labels.resource }}"}
      - alert: WavelengthSlowDecisions
        expr: >-
          histogram_quantile(0.99, rate(wavelength_call_seconds_bucket{call="play"}[5m])) > 0.025
          or rate(wavelength_shed_calls_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} decides slowly or sheds calls"}
      - alert: WavelengthAuditFailing
        expr: increase(wavelength_audit_errors_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit archive"}
