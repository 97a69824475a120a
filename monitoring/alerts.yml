# Alerts for a Baton plant. They expect the job `baton`, with the labels `line` and `copy` on each
# target, as `baton monitor` writes it. Thresholds suit the default timing.
groups:
  - name: baton
    rules:
      - alert: BatonNoOutput
        expr: max by (line, gateway) (baton_gateway_driven) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.gateway }} of {{ $labels.line }} is taking no commands"
          remedy: "`baton status` says what the line waits for. Without a majority it needs `baton arbiter grant`."

      - alert: BatonLineUnreachable
        expr: max by (line) (up{job="baton"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No copy of {{ $labels.line }} answers"
          remedy: "Check their hosts, and that the token of Prometheus has not been revoked."

      - alert: BatonSafeState
        expr: max by (line, gateway) (increase(baton_gateway_safe_states_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.gateway }} of {{ $labels.line }} went to its safe state"
          remedy: "Find why commands stopped, then reset what has tripped."

      - alert: BatonDeviceFault
        expr: max by (line, gateway) (baton_gateway_faulty_devices) > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "A device behind {{ $labels.gateway }} of {{ $labels.line }} is silent, or refuses requests"
          remedy: "`baton status` names it. Its actuators may not be where control wants them."

      - alert: BatonLongOutputGap
        expr: >-
          max by (line, gateway) (increase(baton_gateway_gap_seconds_count[5m])
          - ignoring (le) increase(baton_gateway_gap_seconds_bucket{le=~"2|2.0"}[5m])) > 0
          or max by (line, gateway) (increase(baton_outages_total[5m])) > 0
          or max by (line, gateway) (baton_recent_blackout) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.gateway }} of {{ $labels.line }} had no command for over 2 s"
          remedy: "Unless the majority or the gateway was lost, this breaks a promise. Keep the logs and run `baton audit`."

      - alert: BatonSurvivor
        expr: max by (line, copy) (baton_state{state="survivor"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.copy }} drives {{ $labels.line }} alone, and saves no writes"
          remedy: "Bring a majority back before the token expires."

      - alert: BatonOutputGap
        expr: >-
          max by (line, gateway) (increase(baton_gateway_gap_seconds_count[5m])
          - ignoring (le) increase(baton_gateway_gap_seconds_bucket{le=~"0.5"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} of {{ $labels.line }} had no command for over 0.5 s"
          remedy: "A takeover does this. If there was none, look at the network and the load of the holder."

      - alert: BatonLateCycles
        expr: >-
          max by (line, gateway) (1 - rate(baton_gateway_lateness_seconds_bucket{le="0.05"}[2m])
          / ignoring (le) rate(baton_gateway_lateness_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of commands reach {{ $labels.gateway }} of {{ $labels.line }} 50 ms late"
          remedy: "Look at the network, and at the load of both hosts."

      - alert: BatonThinLease
        expr: >-
          sum by (line) (rate(baton_cycle_lease_margin_seconds_bucket{le="0.4"}[2m]))
          / sum by (line) (rate(baton_cycle_lease_margin_seconds_count[2m])) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The lease of {{ $labels.line }} keeps coming within 0.4 s of its end"
          remedy: "Renewals are being lost. Look at the links between the copies."

      # A gateway counts from its own start, so its count of commands says how long ago that was.
      - alert: BatonApproximateStart
        expr: max by (line, gateway) (baton_gateway_approximate_starts_total > 0 and baton_gateway_gap_seconds_count < 6000)
        labels: {severity: warning}
        annotations:
          summary: "Control lost its memory at {{ $labels.gateway }} of {{ $labels.line }}"
          remedy: "Check the loops without integral action, the ramps and the delays there."

      - alert: BatonOverrideListed
        expr: max by (line) (baton_overrides) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Control of {{ $labels.line }} does not use some saved values"
          remedy: "Compare them with `baton overrides`, and keep or drop each."

      - alert: BatonTakeover
        expr: sum by (line) (increase(baton_elections_total{cause=~"holder_failed|gateways_lost"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A copy had to take over {{ $labels.line }}"
          remedy: "The diagnostics of the last holder say what happened to it."

      - alert: BatonCopyDown
        expr: max by (line, copy) (up{job="baton"}) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.copy }} of {{ $labels.line }} does not answer"
          remedy: "Restart it before another fails."

      - alert: BatonCopyNotServing
        expr: max by (line, copy) (baton_state{state="catching_up"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.copy }} of {{ $labels.line }} is not serving"
          remedy: "`baton status` says what it waits for."

      - alert: BatonCopyDegraded
        expr: max by (line, copy) (baton_waits) > 0 and on (line, copy) baton_state{state="serving"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.copy }} of {{ $labels.line }} serves, but finds something amiss"
          remedy: "`baton status` says what: stale values, a hung disk or a blocked port, for instance."

      - alert: BatonNetworkSilent
        expr: max by (line, network) (baton_network_silent_links) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Network {{ $labels.network }} of {{ $labels.line }} is silent in places"
          remedy: "`baton status` says where. Leave the other network alone until it is mended."

      - alert: BatonDiskFailing
        expr: max by (line, copy) (baton_disk_failing) == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.copy }} of {{ $labels.line }} takes no writes"
          remedy: "Make room on it, or replace it."

      - alert: BatonRejectedCommands
        expr: max by (line, gateway, why) (increase(baton_gateway_rejections_total{why=~"stale_epoch|wrong_holder|bad_certificate"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} of {{ $labels.line }} fenced off a command: {{ $labels.why }}"
          remedy: "Nothing moved. A holder that stalled explains stale_epoch; any other reason needs looking into."

      - alert: BatonSensorLag
        expr: max by (line, copy, gateway) (baton_sensor_lag_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.copy }} of {{ $labels.line }} shows old readings from {{ $labels.gateway }}"
          remedy: "Look at the link between the two."

      - alert: BatonSlowWrites
        expr: histogram_quantile(0.99, sum by (line, le) (rate(baton_write_seconds_bucket[2m]))) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of writes to {{ $labels.line }} take 250 ms"
          remedy: "A write waits for a majority of disks. Look at the slowest."

      - alert: BatonWritesInDoubt
        expr: sum by (line) (increase(baton_writes_total{outcome="in_doubt"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Writes to {{ $labels.line }} found no majority"
          remedy: "They may or may not have taken effect. Read the points, and write them again."

      - alert: BatonForgedDatagrams
        expr: >-
          sum by (line) (increase(baton_dropped_datagrams_total{why="unauthentic"}[5m])
          or increase(baton_gateway_dropped_datagrams_total{why="unauthentic"}[5m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Someone sends {{ $labels.line }} datagrams under the wrong keys"
          remedy: "They do nothing. It is a node that missed a rotation, or an attack."

      - alert: BatonRefusedClients
        expr: sum by (line, why) (increase(baton_refused_clients_total[5m])) > 20
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.line }} keeps turning clients away: {{ $labels.why }}"
          remedy: "It is a client that is set up wrongly, or an attack."

      - alert: BatonChangesUnrecorded
        expr: max by (line, copy) (increase(baton_change_records_lost_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.copy }} of {{ $labels.line }} cannot record who changes what"
          remedy: "Make room on the disk that holds its changes."

      - alert: BatonCertificateExpiring
        expr: min by (line) (baton_certificate_expiry_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificates of {{ $labels.line }} expire within 90 days"
          remedy: "Run `baton renew`, and give browsers and other clients the new authority.pem."

      - alert: BatonAdapterDown
        expr: >-
          min_over_time(baton_adapter_down[30s]) == 1 or increase(baton_adapter_starts_total[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.adapter }} adapter of {{ $labels.copy }} of {{ $labels.line }} is down, or keeps restarting"
          remedy: "Control does not need it. Its own diagnostics say why."

      - alert: BatonAdapterTroubled
        expr: max by (line, adapter) (baton_adapter_troubled) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.adapter }} adapter of {{ $labels.line }} cannot do its work"
          remedy: "`baton status` says why. Usually the broker does not answer."
