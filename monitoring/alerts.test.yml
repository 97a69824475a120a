# Run with `promtool test rules alerts.test.yml`. In each story the line is well for ten minutes,
# and then it is not: the alert must be silent at first, and fire later.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'baton_gateway_driven{line="l",copy="a",gateway="g1"}', values: 1x20 0x30}
    alert_rule_test:
      - {alertname: BatonNoOutput, eval_time: 5m}
      - alertname: BatonNoOutput
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, gateway: g1}
            exp_annotations:
              summary: "g1 of l is taking no commands"
              remedy: "`baton status` says what the line waits for. Without a majority it needs `baton arbiter grant`."

  - interval: 30s
    input_series:
      - {series: 'up{job="baton",line="l",copy="a"}', values: 1x20 0x30}
    alert_rule_test:
      - {alertname: BatonLineUnreachable, eval_time: 5m}
      - alertname: BatonLineUnreachable
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, line: l}
            exp_annotations:
              summary: "No copy of l answers"
              remedy: "Check their hosts, and that the token of Prometheus has not been revoked."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_approximate_starts_total{line="l",copy="a",gateway="g1"}', values: 0x9 1x40}
      - {series: 'baton_gateway_gap_seconds_count{line="l",copy="a",gateway="g1"}', values: 0+300x9 0+300x40}
    alert_rule_test:
      - {alertname: BatonApproximateStart, eval_time: 4m}
      - alertname: BatonApproximateStart
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, gateway: g1}
            exp_annotations:
              summary: "Control lost its memory at g1 of l"
              remedy: "Check the loops without integral action, the ramps and the delays there."
      - {alertname: BatonApproximateStart, eval_time: 16m}

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_safe_states_total{line="l",copy="a",gateway="g1"}', values: 0x20 0+1x30}
    alert_rule_test:
      - {alertname: BatonSafeState, eval_time: 5m}
      - alertname: BatonSafeState
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, gateway: g1}
            exp_annotations:
              summary: "g1 of l went to its safe state"
              remedy: "Find why commands stopped, then reset what has tripped."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_gap_seconds_count{line="l",copy="a",gateway="g1"}', values: 0+300x51}
      - {series: 'baton_gateway_gap_seconds_bucket{line="l",copy="a",gateway="g1",le="2.0"}', values: 0+300x20 6300+299x30}
    alert_rule_test:
      - {alertname: BatonLongOutputGap, eval_time: 5m}
      - alertname: BatonLongOutputGap
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, gateway: g1}
            exp_annotations:
              summary: "g1 of l had no command for over 2 s"
              remedy: "Unless the majority or the gateway was lost, this breaks a promise. Keep the logs and run `baton audit`."

  - interval: 30s
    input_series:
      - {series: 'baton_outages_total{line="l",copy="a",gateway="g1"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: BatonLongOutputGap, eval_time: 5m}
      - alertname: BatonLongOutputGap
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, gateway: g1}
            exp_annotations:
              summary: "g1 of l had no command for over 2 s"
              remedy: "Unless the majority or the gateway was lost, this breaks a promise. Keep the logs and run `baton audit`."

  - interval: 30s
    input_series:
      - {series: 'baton_recent_blackout{line="l",copy="a",gateway="g1"}', values: _x20 1x30}
    alert_rule_test:
      - {alertname: BatonLongOutputGap, eval_time: 5m}
      - alertname: BatonLongOutputGap
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, gateway: g1}
            exp_annotations:
              summary: "g1 of l had no command for over 2 s"
              remedy: "Unless the majority or the gateway was lost, this breaks a promise. Keep the logs and run `baton audit`."

  - interval: 30s
    input_series:
      - {series: 'baton_state{line="l",copy="a",state="survivor"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: BatonSurvivor, eval_time: 5m}
      - alertname: BatonSurvivor
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, copy: a}
            exp_annotations:
              summary: "a drives l alone, and saves no writes"
              remedy: "Bring a majority back before the token expires."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_gap_seconds_count{line="l",copy="a",gateway="g1"}', values: 0+300x51}
      - {series: 'baton_gateway_gap_seconds_bucket{line="l",copy="a",gateway="g1",le="0.5"}', values: 0+300x20 6300+299x30}
    alert_rule_test:
      - {alertname: BatonOutputGap, eval_time: 5m}
      - alertname: BatonOutputGap
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, gateway: g1}
            exp_annotations:
              summary: "g1 of l had no command for over 0.5 s"
              remedy: "A takeover does this. If there was none, look at the network and the load of the holder."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_lateness_seconds_count{line="l",copy="a",gateway="g1"}', values: 0+300x51}
      - {series: 'baton_gateway_lateness_seconds_bucket{line="l",copy="a",gateway="g1",le="0.05"}', values: 0+299x20 6270+290x30}
    alert_rule_test:
      - {alertname: BatonLateCycles, eval_time: 5m}
      - alertname: BatonLateCycles
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, gateway: g1}
            exp_annotations:
              summary: "Over 1% of commands reach g1 of l 50 ms late"
              remedy: "Look at the network, and at the load of both hosts."

  - interval: 30s
    input_series:
      - {series: 'baton_cycle_lease_margin_seconds_count{line="l",copy="a"}', values: 0+1200x51}
      - {series: 'baton_cycle_lease_margin_seconds_bucket{line="l",copy="a",le="0.4"}', values: 0+1x20 20+50x30}
    alert_rule_test:
      - {alertname: BatonThinLease, eval_time: 5m}
      - alertname: BatonThinLease
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l}
            exp_annotations:
              summary: "The lease of l keeps coming within 0.4 s of its end"
              remedy: "Renewals are being lost. Look at the links between the copies."

  - interval: 30s
    input_series:
      - {series: 'baton_elections_total{line="l",copy="a",cause="holder_failed"}', values: 0x20 1x30}
      - {series: 'baton_elections_total{line="l",copy="a",cause="handover"}', values: 0+1x51}
    alert_rule_test:
      - {alertname: BatonTakeover, eval_time: 5m}
      - alertname: BatonTakeover
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l}
            exp_annotations:
              summary: "A copy had to take over l"
              remedy: "The diagnostics of the last holder say what happened to it."

  - interval: 30s
    input_series:
      - {series: 'up{job="baton",line="l",copy="a"}', values: 1x20 0x30}
    alert_rule_test:
      - {alertname: BatonCopyDown, eval_time: 5m}
      - alertname: BatonCopyDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a}
            exp_annotations:
              summary: "a of l does not answer"
              remedy: "Restart it before another fails."

  - interval: 30s
    input_series:
      - {series: 'baton_state{line="l",copy="a",state="catching_up"}', values: 0x8 1 1 0x9 1x30}
    alert_rule_test:
      - {alertname: BatonCopyNotServing, eval_time: 5m}
      - alertname: BatonCopyNotServing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a}
            exp_annotations:
              summary: "a of l is not serving"
              remedy: "`baton status` says what it waits for."

  - interval: 30s
    input_series:
      - {series: 'baton_waits{line="l",copy="a"}', values: 0x20 1x30}
      - {series: 'baton_state{line="l",copy="a",state="serving"}', values: 1x51}
      - {series: 'baton_waits{line="m",copy="a"}', values: 1x51}
      - {series: 'baton_state{line="m",copy="a",state="serving"}', values: 0x51}
      - {series: 'baton_state{line="m",copy="a",state="survivor"}', values: 1x51}
    alert_rule_test:
      - {alertname: BatonCopyDegraded, eval_time: 5m}
      - alertname: BatonCopyDegraded
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a}
            exp_annotations:
              summary: "a of l serves, but finds something amiss"
              remedy: "`baton status` says what: stale values, a hung disk or a blocked port, for instance."

  - interval: 30s
    input_series:
      - {series: 'baton_disk_failing{line="l",copy="a"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: BatonDiskFailing, eval_time: 5m}
      - alertname: BatonDiskFailing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a}
            exp_annotations:
              summary: "The disk of a of l takes no writes"
              remedy: "Make room on it, or replace it."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_rejections_total{line="l",copy="a",gateway="g1",why="stale_epoch"}', values: 0x20 0+1x30}
      - {series: 'baton_gateway_rejections_total{line="l",copy="a",gateway="g1",why="stale_cycle"}', values: 0+1x51}
    alert_rule_test:
      - {alertname: BatonRejectedCommands, eval_time: 5m}
      - alertname: BatonRejectedCommands
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, gateway: g1, why: stale_epoch}
            exp_annotations:
              summary: "g1 of l fenced off a command: stale_epoch"
              remedy: "Nothing moved. A holder that stalled explains stale_epoch; any other reason needs looking into."

  - interval: 30s
    input_series:
      - {series: 'baton_sensor_lag_seconds{line="l",copy="a",gateway="g1"}', values: 0.1x20 5x30}
    alert_rule_test:
      - {alertname: BatonSensorLag, eval_time: 5m}
      - alertname: BatonSensorLag
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a, gateway: g1}
            exp_annotations:
              summary: "a of l shows old readings from g1"
              remedy: "Look at the link between the two."

  - interval: 30s
    input_series:
      - {series: 'baton_write_seconds_bucket{line="l",copy="a",le="0.128"}', values: 0+100x20 2090+90x30}
      - {series: 'baton_write_seconds_bucket{line="l",copy="a",le="0.512"}', values: 0+100x51}
      - {series: 'baton_write_seconds_bucket{line="l",copy="a",le="+Inf"}', values: 0+100x51}
    alert_rule_test:
      - {alertname: BatonSlowWrites, eval_time: 5m}
      - alertname: BatonSlowWrites
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l}
            exp_annotations:
              summary: "Over 1% of writes to l take 250 ms"
              remedy: "A write waits for a majority of disks. Look at the slowest."

  - interval: 30s
    input_series:
      - {series: 'baton_writes_total{line="l",copy="a",outcome="in_doubt"}', values: 0x20 0+1x30}
    alert_rule_test:
      - {alertname: BatonWritesInDoubt, eval_time: 5m}
      - alertname: BatonWritesInDoubt
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l}
            exp_annotations:
              summary: "Writes to l found no majority"
              remedy: "They may or may not have taken effect. Read the points, and write them again."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_dropped_datagrams_total{line="l",copy="a",gateway="g1",why="unauthentic"}', values: 0x20 0+5x30}
    alert_rule_test:
      - {alertname: BatonForgedDatagrams, eval_time: 5m}
      - alertname: BatonForgedDatagrams
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l}
            exp_annotations:
              summary: "Someone sends l datagrams under the wrong keys"
              remedy: "They do nothing. It is a node that missed a rotation, or an attack."

  - interval: 30s
    input_series:
      - {series: 'baton_refused_clients_total{line="l",copy="a",why="unauthenticated"}', values: 0+1x20 20+10x30}
    alert_rule_test:
      - {alertname: BatonRefusedClients, eval_time: 5m}
      - alertname: BatonRefusedClients
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, why: unauthenticated}
            exp_annotations:
              summary: "l keeps turning clients away: unauthenticated"
              remedy: "It is a client that is set up wrongly, or an attack."

  - interval: 30s
    input_series:
      - {series: 'baton_change_records_lost_total{line="l",copy="a"}', values: 0x20 0+1x30}
    alert_rule_test:
      - {alertname: BatonChangesUnrecorded, eval_time: 5m}
      - alertname: BatonChangesUnrecorded
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a}
            exp_annotations:
              summary: "a of l cannot record who changes what"
              remedy: "Make room on the disk that holds its changes."

  - interval: 30s
    input_series:
      - {series: 'baton_gateway_faulty_devices{line="l",copy="a",gateway="g1"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: BatonDeviceFault, eval_time: 5m}
      - alertname: BatonDeviceFault
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, line: l, gateway: g1}
            exp_annotations:
              summary: "A device behind g1 of l is silent, or refuses requests"
              remedy: "`baton status` names it. Its actuators may not be where control wants them."

  - interval: 30s
    input_series:
      - {series: 'baton_certificate_expiry_seconds{line="l",copy="a"}', values: 7776600x50}
    alert_rule_test:
      - {alertname: BatonCertificateExpiring, eval_time: 5m}
      - alertname: BatonCertificateExpiring
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l}
            exp_annotations:
              summary: "The certificates of l expire within 90 days"
              remedy: "Run `baton renew`, and give browsers and other clients the new authority.pem."

  - interval: 30s
    input_series:
      - {series: 'baton_adapter_down{line="l",copy="a",adapter="opcua"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: BatonAdapterDown, eval_time: 5m}
      - alertname: BatonAdapterDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a, adapter: opcua}
            exp_annotations:
              summary: "The opcua adapter of a of l is down, or keeps restarting"
              remedy: "Control does not need it. Its own diagnostics say why."

  - interval: 30s
    input_series:
      - {series: 'baton_adapter_starts_total{line="l",copy="a",adapter="opcua"}', values: 1x20 1+1x30}
    alert_rule_test:
      - {alertname: BatonAdapterDown, eval_time: 5m}
      - alertname: BatonAdapterDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, copy: a, adapter: opcua}
            exp_annotations:
              summary: "The opcua adapter of a of l is down, or keeps restarting"
              remedy: "Control does not need it. Its own diagnostics say why."

  - interval: 30s
    input_series:
      - {series: 'baton_adapter_troubled{line="l",copy="a",adapter="opcua"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: BatonAdapterTroubled, eval_time: 5m}
      - alertname: BatonAdapterTroubled
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, adapter: opcua}
            exp_annotations:
              summary: "The opcua adapter of l cannot do its work"
              remedy: "`baton status` says why. Usually the broker does not answer."

  - interval: 30s
    input_series:
      - {series: 'baton_network_silent_links{line="l",copy="a",network="1"}', values: 0x50}
      - {series: 'baton_network_silent_links{line="l",copy="a",network="2"}', values: 0x20 3x30}
    alert_rule_test:
      - {alertname: BatonNetworkSilent, eval_time: 5m}
      - alertname: BatonNetworkSilent
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, line: l, network: "2"}
            exp_annotations:
              summary: "Network 2 of l is silent in places"
              remedy: "`baton status` says where. Leave the other network alone until it is mended."
