# For `promtool test rules`. Each alert has a series that must raise it, and one that must not.
rule_files: [../../src/node/assets/prometheus/alerts.yml]
evaluation_interval: 5s

tests:
  - name: a pause raises an alert only if it lasts
    interval: 5s
    input_series:
      - {series: 'tercet_guest_state{guest="stuck", state="paused"}', values: 1x12}
      - {series: 'tercet_guest_state{guest="brief", state="paused"}', values: _x11 1 stale}
      - {series: 'tercet_guest_state{guest="fine", state="serving"}', values: 1x12}
    promql_expr_test:
      - expr: sum by (guest) (max_over_time(ALERTS{alertname="TercetGuestPaused", alertstate="firing"}[5m]))
        eval_time: 2m
        exp_samples: [{labels: '{guest="stuck"}', value: 1}]

  - name: a halted guest raises an alert until it is stopped
    interval: 5s
    input_series:
      - {series: 'tercet_guest_state{guest="dead", state="halted"}', values: 1x12 stale}
      - {series: 'tercet_guest_state{guest="fine", state="serving"}', values: 1x24}
    promql_expr_test:
      - expr: sum by (alertname, guest) (ALERTS{alertstate="firing", guest!=""})
        eval_time: 10s
        exp_samples: [{labels: '{alertname="TercetGuestHalted", guest="dead"}', value: 1}]
      - {expr: 'ALERTS{alertname="TercetGuestHalted"}', eval_time: 2m}

  - name: a pause of over 2 s is reported for ten minutes
    interval: 1m
    input_series:
      - {series: 'tercet_guest_longest_pause_seconds{guest="long"}', values: 0x14 2.5x20}
      - {series: 'tercet_guest_longest_pause_seconds{guest="short"}', values: 0x14 1.9x20}
    alert_rule_test:
      - alertname: TercetLongPause
        eval_time: 16m
        exp_alerts:
          - exp_labels: {guest: long, severity: warning}
            exp_annotations: {summary: long took no inputs for 2.5s.}
      - {alertname: TercetLongPause, eval_time: 26m}

  - name: late medians count as a share of batches
    interval: 5s
    input_series:
      - {series: 'tercet_guest_batches_total{guest="often"}', values: 0+1000x60}
      - {series: 'tercet_guest_late_medians_total{guest="often"}', values: 0+50x60}
      - {series: 'tercet_guest_batches_total{guest="seldom"}', values: 0+1000x60}
      - {series: 'tercet_guest_late_medians_total{guest="seldom"}', values: 0+5x60}
      - {series: 'tercet_guest_batches_total{guest="idle"}', values: 9x60}
      - {series: 'tercet_guest_late_medians_total{guest="idle"}', values: 9x60}
    alert_rule_test:
      - alertname: TercetLateMedians
        eval_time: 3m
        exp_alerts:
          - exp_labels: {guest: often, severity: warning}
            exp_annotations: {summary: "Two hosts of often are slow at once: they moved 5% of its delivery times."}

  - name: a divergence is reported once, even if it came before the first scrape
    interval: 1m
    input_series:
      - {series: 'tercet_guest_divergences_total{guest="again"}', values: 1x14 2x20}
      - {series: 'tercet_guest_divergences_total{guest="new"}', values: _x14 1x20}
      - {series: 'tercet_guest_divergences_total{guest="long-ago"}', values: 1x35}
      - {series: 'tercet_guest_divergences_total{guest="never"}', values: _x14 0x20}
    promql_expr_test:
      - expr: sum by (guest) (ALERTS{alertname="TercetDivergence", alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{guest="again"}', value: 1}, {labels: '{guest="new"}', value: 1}]
      - {expr: 'ALERTS{alertname="TercetDivergence"}', eval_time: 30m}

  - name: a lack of room outlasts a change of leader
    interval: 1m
    input_series:
      - {series: 'tercet_guests_without_spare{job="tercet", node="c1"}', values: 0 0 0 0 4 stale}
      - {series: 'tercet_guests_without_spare{job="tercet", node="c2"}', values: _x5 4 4}
    alert_rule_test:
      - {alertname: TercetNoSpareRoom, eval_time: 3m}
      - alertname: TercetNoSpareRoom
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: tercet, severity: warning}
            exp_annotations: {summary: 4 guests have a seat that no other host could take over. Add hosts.}

  - name: the archive falls behind a guest
    interval: 1m
    input_series:
      - {series: 'tercet_guest_archive_lag_seconds{guest="shop"}', values: 0.2 0.2 0.2 20 80 140}
    alert_rule_test:
      - {alertname: TercetArchiveLags, eval_time: 2m}
      - alertname: TercetArchiveLags
        eval_time: 5m
        exp_alerts:
          - exp_labels: {guest: shop, severity: critical}
            exp_annotations: {summary: "The archive is 2m 20s behind shop, whose calls wait."}

  - name: the copy in S3 falls behind
    interval: 1m
    input_series:
      - {series: 'tercet_archiver_s3_lag_seconds', values: 0+60x15}
    alert_rule_test:
      - {alertname: TercetS3CopyLags, eval_time: 9m}
      - alertname: TercetS3CopyLags
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "An archiver's copy in S3 is 12m 0s behind."}

  - name: archivers are overloaded
    interval: 1m
    input_series:
      - {series: 'tercet_archiver_backlog_ratio{node="a1"}', values: 0.25 0.25 0.6x8}
      - {series: 'tercet_archiver_failed_snapshots_total{node="a2"}', values: 0 0 20+20x8}
      - {series: 'tercet_archiver_backlog_ratio{node="a3"}', values: 0.25x10}
    alert_rule_test:
      - {alertname: TercetArchiverOverloaded, eval_time: 3m}
      - alertname: TercetArchiverOverloaded
        eval_time: 7m
        exp_alerts:
          - exp_labels: {node: a1, severity: warning}
            exp_annotations: {summary: "The archiver a1 cannot keep up with its guests' logs or snapshots."}
          - exp_labels: {node: a2, severity: warning}
            exp_annotations: {summary: "The archiver a2 cannot keep up with its guests' logs or snapshots."}

  - name: a zone stays away
    interval: 1m
    input_series:
      - {series: 'tercet_zones{job="tercet", node="c1"}', values: 3x40}
      - {series: 'tercet_spare_zones{job="tercet", node="c1"}', values: 1 1 0x38}
      - {series: 'tercet_guests_sharing_a_zone{job="tercet", node="c1"}', values: 0 0 7x38}
    alert_rule_test:
      - {alertname: TercetNoRoomForAZone, eval_time: 3m}
      - alertname: TercetNoRoomForAZone
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tercet, severity: warning}
            exp_annotations: {summary: "If a zone were lost now, some guests would stay paused. Add hosts."}
      - {alertname: TercetSeatsShareAZone, eval_time: 20m}
      - alertname: TercetSeatsShareAZone
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: tercet, severity: warning}
            exp_annotations: {summary: "7 guests have two seats in one zone, and could lose inputs with it."}

  - name: a standby is soon built, and later no host can be one
    interval: 1m
    input_series:
      - {series: 'tercet_guests_without_standby{job="tercet", node="c1"}', values: 0 1 0 2x6}
    alert_rule_test:
      - {alertname: TercetNoStandby, eval_time: 7m}
      - alertname: TercetNoStandby
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: tercet, severity: warning}
            exp_annotations: {summary: "2 large guests have no standby, and would pause for long if a host failed."}

  - name: a guest stays away from its tenant's own gateway
    interval: 1m
    input_series:
      - {series: 'tercet_guests_displaced{job="tercet", node="c1"}', values: 0 2 0 2 2 2}
    alert_rule_test:
      - {alertname: TercetGuestDisplaced, eval_time: 2m}
      - alertname: TercetGuestDisplaced
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: tercet, severity: warning}
            exp_annotations: {summary: "2 guests share a gateway, though their tenant has one of its own."}

  - name: only a lasting yield on hosts is raised
    interval: 1m
    input_series:
      - {series: 'tercet_placement_yields{job="tercet", rule="covered"}', values: 2x20}
      - {series: 'tercet_placement_yields{job="tercet", rule="meets-own"}', values: 0x9 2 0x9}
      - {series: 'tercet_placement_yields{job="tercet", rule="shares-gateway"}', values: 9x20}
    alert_rule_test:
      - alertname: TercetTenantsNotApart
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: tercet, rule: covered, severity: warning}
            exp_annotations: {summary: "Placement cannot keep tenants apart for 2 guests. `tercet status` names them."}

  - name: a healthy cluster raises nothing, and then everything goes wrong
    interval: 30s
    input_series:
      - {series: 'tercet_controller_leader{node="c1"}', values: 1x20 0x20}
      - {series: 'tercet_controller_leader{node="c2"}', values: 0x41}
      - {series: 'tercet_gateways{job="tercet", state="up"}', values: 2x20 0x20}
      - {series: 'up{job="tercet", node="h1"}', values: 1x20 0x20}
      - {series: 'tercet_ready{job="tercet", node="h2"}', values: 1x20 0x20}
      - {series: 'tercet_host_kept_replicas{node="h3"}', values: 0x20 1x20}
      - {series: 'tercet_gateway_latency_seconds_bucket{le="0.025"}', values: 0+100x20 2090+90x20}
      - {series: 'tercet_gateway_latency_seconds_bucket{le="0.05"}', values: 0+100x41}
      - {series: 'tercet_gateway_latency_seconds_bucket{le="+Inf"}', values: 0+100x41}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m}
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TercetNoLeader"}', value: 1}
          - {labels: '{alertname="TercetNoGateway"}', value: 1}
          - {labels: '{alertname="TercetNodeDown"}', value: 2}
          - {labels: '{alertname="TercetKeptReplicas"}', value: 1}
          - {labels: '{alertname="TercetSlowReplies"}', value: 1}

  - name: a storm of dials raises an alert, and a few failed handshakes do not
    interval: 15s
    input_series:
      - {series: 'tercet_gateway_dials_dropped_total{node="g1"}', values: 0x8 0+15000x8}
      - {series: 'tercet_gateway_handshakes_failed_total{node="g1"}', values: 0+150x17}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TercetClientsCannotConnect"}', eval_time: 2m}
      - expr: sum by (alertname) (ALERTS{alertname="TercetClientsCannotConnect"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TercetClientsCannotConnect"}', value: 1}

  - name: a member of etcd that no controller reaches raises an alert
    interval: 1m
    input_series:
      - {series: 'tercet_etcd_member_healthy{node="c1", endpoint="e1"}', values: 1 0x4}
      - {series: 'tercet_etcd_member_healthy{node="c2", endpoint="e1"}', values: 1 1 1 0 0 0}
    alert_rule_test:
      - {alertname: TercetEtcdMemberDown, eval_time: 3m}
      - alertname: TercetEtcdMemberDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, endpoint: e1}
            exp_annotations: {summary: "The member of etcd at e1 is down, cut off or full."}

  - name: a full store raises an alert
    interval: 1m
    input_series:
      - {series: 'tercet_guest_store_full{guest="shop"}', values: 0 1}
    alert_rule_test:
      - {alertname: TercetStoreFull, eval_time: 0m}
      - alertname: TercetStoreFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {guest: shop, severity: warning}
            exp_annotations: {summary: "shop has a full store, so its calls are refused. Its tenant must delete keys or raise --data-mib."}

  - name: a guest that runs out of slips is warned of first, and then said to be on the ladder or to owe bits
    interval: 1m
    input_series:
      - {series: 'tercet_guest_slip_budget{guest="shop"}', values: 64x7}
      - {series: 'tercet_guest_slips_left{guest="shop"}', values: 63 16 15 0 0 40 40 40}
      - {series: 'tercet_guest_rung{guest="shop"}', values: 5 0 2 3 0 0 3 3}
      - {series: 'tercet_guest_least_rung{guest="shop"}', values: 0 0 2 2 0 0 3 3}
      - {series: 'tercet_guest_slip_budget{guest="strict"}', values: 0x7}
      - {series: 'tercet_guest_slips_left{guest="strict"}', values: 0x7}
      - {series: 'tercet_guest_rung{guest="strict"}', values: 0x7}
    alert_rule_test:
      - {alertname: TercetGuestOnLadder, eval_time: 0m}
      - {alertname: TercetSlipBudgetLow, eval_time: 1m}
      - alertname: TercetSlipBudgetLow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {guest: shop, severity: warning}
            exp_annotations: {summary: "shop has 15 slips left. Beyond those, it keeps every rung that it climbs."}
      - {alertname: TercetGuestOnLadder, eval_time: 2m}
      - {alertname: TercetSlipBudgetLow, eval_time: 3m}
      - {alertname: TercetGuestOwesBits, eval_time: 3m}
      - alertname: TercetGuestOnLadder
        eval_time: 3m
        exp_alerts:
          - exp_labels: {guest: shop, severity: warning}
            exp_annotations:
              summary: shop is out of slips, and stays on rung 3. Its hosts are too slow for its deadline, or somebody is signalling.
      - {alertname: TercetGuestOnLadder, eval_time: 4m}
      - {alertname: TercetSlipBudgetLow, eval_time: 5m}
      - {alertname: TercetGuestOnLadder, eval_time: 6m}
      - {alertname: TercetSlipBudgetLow, eval_time: 7m}
      - alertname: TercetGuestOwesBits
        eval_time: 7m
        exp_alerts:
          - exp_labels: {guest: shop, severity: warning}
            exp_annotations: {summary: "shop owes the leak meter enough to stay on rung 3. Two of its hosts are often late, or somebody is signalling."}

  - name: a guest that is slowed raises an alert unless it overran only once
    interval: 1m
    input_series:
      - {series: 'tercet_guest_slowdown{guest="heavy"}', values: 1 2 2 1 2 2 1}
      - {series: 'tercet_guest_slowdown{guest="shop"}', values: 0 0 0 0 1 1 1}
    promql_expr_test:
      - expr: sum by (guest) (ALERTS{alertname="TercetGuestSlowed", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{guest="heavy"}', value: 1}]

  - name: a guest whose keys will soon fill their room raises an alert, and one that rests at 60% does not
    interval: 1m
    input_series:
      - {series: 'tercet_guest_key_fill_ratio{guest="fast"}', values: 0+0.055x10}
      - {series: 'tercet_guest_key_fill_ratio{guest="high"}', values: 0.85+0x10}
      - {series: 'tercet_guest_key_fill_ratio{guest="shop"}', values: 0.6+0x10}
    promql_expr_test:
      - expr: sum by (guest) (ALERTS{alertname="TercetGuestKeysFilling", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{guest="fast"}', value: 1}, {labels: '{guest="high"}', value: 1}]

  - name: a disk raises an alert when it is nearly full, or half full and filling fast
    interval: 1m
    input_series:
      - {series: 'tercet_disk_free_bytes{machine="full"}', values: 90x12}
      - {series: 'tercet_disk_free_bytes{machine="fast"}', values: 600-20x12}
      - {series: 'tercet_disk_free_bytes{machine="slow"}', values: 300-2x12}
      - {series: 'tercet_disk_size_bytes{machine="full"}', values: 1000x12}
      - {series: 'tercet_disk_size_bytes{machine="fast"}', values: 1000x12}
      - {series: 'tercet_disk_size_bytes{machine="slow"}', values: 1000x12}
    promql_expr_test:
      - expr: sum by (machine) (ALERTS{alertname="TercetDiskFilling", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{machine="full"}', value: 1}, {labels: '{machine="fast"}', value: 1}]

  - name: a certificate raises an alert two weeks before it expires, and the authority three months before
    interval: 5s
    input_series:
      - {series: 'tercet_certificate_expiry_seconds{holder="node", node="h1"}', values: 1100000x24}
      - {series: 'tercet_certificate_expiry_seconds{holder="node", node="h2"}', values: 1300000x24}
      - {series: 'tercet_certificate_expiry_seconds{holder="etcd at m1:2379", node="c1"}', values: 1100000x24}
      - {series: 'tercet_certificate_expiry_seconds{holder="etcd at m2:2379", node="c1"}', values: 1300000x24}
      - {series: 'tercet_certificate_expiry_seconds{holder="authority", node="h1"}', values: 7776060x24}
    promql_expr_test:
      - expr: sum by (holder, node) (ALERTS{alertname="TercetCertificateExpiring", alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{holder="node", node="h1"}', value: 1}, {labels: '{holder="etcd at m1:2379"}', value: 1}]
      - expr: sum(ALERTS{alertname="TercetCertificateExpiring", alertstate="firing", holder="authority"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]

  - name: credentials that cannot be used raise an alert unless they were only being copied
    interval: 5s
    input_series:
      - {series: 'tercet_credentials_fault{node="h1"}', values: 1x24}
      - {series: 'tercet_credentials_fault{node="h2"}', values: 0x22 1 1}
    promql_expr_test:
      - expr: sum by (node) (ALERTS{alertname="TercetCredentialsUnusable", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{node="h1"}', value: 1}]
