# docs/operations.md says what to do about each of these.
groups:
  - name: tercet
    interval: 5s
    rules:
      - alert: TercetGuestPaused
        expr: tercet_guest_state{state=~"paused|recovering"} == 1
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.guest }} is {{ $labels.state }}, and takes no inputs. `tercet status` says why."

      # Not critical, since any tenant can cause it, and only the tenant can mend it.
      - alert: TercetGuestHalted
        expr: tercet_guest_state{state="halted"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} has trapped or exited, and serves no new request. `tercet status` says why."

      # It was over before a scrape could see it, but it broke the promise of 2 s.
      - alert: TercetLongPause
        expr: >
          tercet_guest_longest_pause_seconds > 2
          unless tercet_guest_longest_pause_seconds == tercet_guest_longest_pause_seconds offset 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} took no inputs for {{ $value | humanizeDuration }}."

      - alert: TercetLateMedians
        expr: rate(tercet_guest_late_medians_total[1m]) / rate(tercet_guest_batches_total[1m]) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Two hosts of {{ $labels.guest }} are slow at once: they moved {{ $value | humanizePercentage }} of its delivery times."

      # A guest that is beyond its budget has the next alert instead.
      - alert: TercetSlipBudgetLow
        expr: >
          tercet_guest_slips_left < tercet_guest_slip_budget / 4
          unless (tercet_guest_slips_left == 0 and tercet_guest_rung > 0)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} has {{ $value }} slips left. Beyond those, it keeps every rung that it climbs."

      # A guest with slips left lets go of its rung within seconds, which is no cause for alarm.
      # This is not critical, since a tenant can spend its own guest's budget.
      - alert: TercetGuestOnLadder
        expr: tercet_guest_rung > 0 and tercet_guest_slips_left == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} is out of slips, and stays on rung {{ $value }}. Its hosts are too slow for its deadline, or somebody is signalling."

      - alert: TercetStoreFull
        expr: tercet_guest_store_full == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} has a full store, so its calls are refused. Its tenant must delete keys or raise --data-mib."

      - alert: TercetGuestOwesBits
        expr: tercet_guest_least_rung >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} owes the leak meter enough to stay on rung {{ $value }}. Two of its hosts are often late, or somebody is signalling."

      # At 5,000 such keys a second, the default room is full nine minutes after this.
      - alert: TercetGuestKeysFilling
        expr: tercet_guest_key_fill_ratio >= 0.5 and predict_linear(tercet_guest_key_fill_ratio[10m], 1800) >= 1 or tercet_guest_key_fill_ratio >= 0.8
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.guest }} has used {{ $value | humanizePercentage }} of its room for idempotency keys. When that is full, it refuses new keys that are no UUIDv7."

      # Its speed comes back in seconds, unless its hosts fall behind again and again.
      - alert: TercetGuestSlowed
        expr: tercet_guest_slowdown > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The work of {{ $labels.guest }} takes longer than its clock says, so it runs at less than its speed."

      # The second half is for a count that was not zero even when it was first scraped.
      - alert: TercetDivergence
        expr: >
          increase(tercet_guest_divergences_total[10m]) > 0
          or (tercet_guest_divergences_total > 0 unless tercet_guest_divergences_total offset 10m)
        labels: {severity: critical}
        annotations:
          summary: "A replica of {{ $labels.guest }} disagreed with the others, and is rebuilt. Find out why."

      - alert: TercetNoSpareRoom
        expr: max by (job) (tercet_guests_without_spare) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} guests have a seat that no other host could take over. Add hosts."

      - alert: TercetNoRoomForAZone
        expr: max by (job) (tercet_spare_zones) == 0 and max by (job) (tercet_zones) >= 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "If a zone were lost now, some guests would stay paused. Add hosts."

      # After a zone's return, the fleet's seats take some minutes to spread again.
      - alert: TercetSeatsShareAZone
        expr: max by (job) (tercet_guests_sharing_a_zone) > 0 and max by (job) (tercet_zones) >= 3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} guests have two seats in one zone, and could lose inputs with it."

      - alert: TercetNoStandby
        expr: max by (job) (tercet_guests_without_standby) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} large guests have no standby, and would pause for long if a host failed."

      - alert: TercetGuestDisplaced
        expr: max by (job) (tercet_guests_displaced) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} guests share a gateway, though their tenant has one of its own."

      # A failover's yields are put right within seconds. The gateway rule is left out, since few
      # clusters have the gateways for it.
      - alert: TercetTenantsNotApart
        expr: max by (job, rule) (tercet_placement_yields{rule!="shares-gateway"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Placement cannot keep tenants apart for {{ $value }} guests. `tercet status` names them."

      # No gateway speaks for a guest whose own is down, so TercetGuestPaused cannot see this.
      - alert: TercetNoGateway
        expr: max by (job) (tercet_gateways{state="up"}) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "No gateway is up, so no guest can be reached."

      - alert: TercetNoLeader
        expr: absent(tercet_controller_leader == 1)
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so nothing that fails is replaced. Look at the controllers and at etcd."

      - alert: TercetEtcdMemberDown
        expr: max by (endpoint) (tercet_etcd_member_healthy) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The member of etcd at {{ $labels.endpoint }} is down, cut off or full."

      - alert: TercetNodeDown
        expr: up{job="tercet"} == 0 or tercet_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.machine }} does not answer, or is not ready."

      - alert: TercetDiskFilling
        expr: >
          min by (machine) (tercet_disk_free_bytes / tercet_disk_size_bytes < 0.1
            or tercet_disk_free_bytes / tercet_disk_size_bytes < 0.5
              and predict_linear(tercet_disk_free_bytes[10m], 1800) < 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.machine }} has {{ $value | humanizePercentage }} left."

      - alert: TercetCertificateExpiring
        expr: >-
          min by (holder, node) (tercet_certificate_expiry_seconds{holder=~"node|site"}) - time() < 14 * 86400
          or min by (holder) (tercet_certificate_expiry_seconds{holder=~"etcd.*"}) - time() < 14 * 86400
          or min by (holder) (tercet_certificate_expiry_seconds{holder="authority"}) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of the {{ $labels.holder }} {{ $labels.node }} expires in {{ $value | humanizeDuration }}."

      - alert: TercetCredentialsUnusable
        expr: tercet_credentials_fault == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot use the files in its credentials' folder, and would not start again."

      - alert: TercetArchiveLags
        expr: tercet_guest_archive_lag_seconds > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind {{ $labels.guest }}, whose calls wait."

      - alert: TercetS3CopyLags
        expr: tercet_archiver_s3_lag_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: "An archiver's copy in S3 is {{ $value | humanizeDuration }} behind."

      - alert: TercetArchiverOverloaded
        expr: max_over_time(tercet_archiver_backlog_ratio[2m]) > 0.4 or rate(tercet_archiver_failed_snapshots_total[2m]) > 0.1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The archiver {{ $labels.node }} cannot keep up with its guests' logs or snapshots."

      - alert: TercetArchiverBehind
        expr: count(tercet_guest_archivers_behind > 0) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} guests have an archiver that is down or has not caught up."

      - alert: TercetDamagedRecords
        expr: max by (job) (tercet_damaged_records) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} records in etcd are damaged. `tercet status` says what to do."

      - alert: TercetKeptReplicas
        expr: tercet_host_kept_replicas > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps replicas that etcd does not let it serve. Was etcd restored from an old copy?"

      - alert: TercetClientsCannotConnect
        expr: rate(tercet_gateway_dials_dropped_total[1m]) + rate(tercet_gateway_handshakes_failed_total[1m]) > 100
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} attempts a second to connect to {{ $labels.node }} end in no handshake."

      - alert: TercetSlowReplies
        expr: histogram_quantile(0.99, rate(tercet_gateway_latency_seconds_bucket[1m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of replies at {{ $labels.node }} is {{ $value | humanizeDuration }}."
