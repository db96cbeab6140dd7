# The last checks of 0.3.0

All ran together on b64f5259, at load averages of up to 90 on 32 cores. No failure below has been traced.

| `tests/promises/run.py --long --timed` | rules that failed |
| --- | --- |
| Seed 324892901 | `standby-steps-in`, `quiet-hardly-waits`, `unshifted` (by 4.3 ms) |
| Seed 679780130 | `rotation-fails-nothing`, `comes-down`, `quiet-hardly-waits`, `short-pause` |
| `--commerce`, seed 542023193 | `recovers`, after a destroyed zone |

The simulator passed 100,000 fresh seeds, and 20,000 each with four replicas, zones and archivers.

Each script ran once, and 124 is a timeout after ten minutes.

| script | exit |
| --- | --- |
| `acquirer-approves-on-a-redirect` | 0 |
| `another-caller-gets-the-first-reply` | 0 |
| `answered-webhook-is-sent-again` | 0 |
| `archive-restore-regains-a-withdrawn-origin` | 0 |
| `archivers-outage-widens-a-sites-loss` | 1 |
| `async-timer-pays-again-and-again` | 0 |
| `bad-request-holds-a-go-server` | 0 |
| `bank-that-asks-late-gets-no-certificate` | 0 |
| `bank-wants-a-client-certificate` | 0 |
| `bench-keeps-its-own-storm-going` | 2 |
| `brief-slow-down-restarts-the-whole-refill` | 0 |
| `broken-link-leaves-an-archives-rot-unmended` | 124 |
| `bulk-calls-prolong-a-failover` | 0 |
| `burst-of-calls-garbles-approvals` | 0 |
| `burst-of-dear-requests-shuts-a-guest` | 1 |
| `busy-day-hangs-the-host` | 0 |
| `c-store-misses-a-key` | 0 |
| `call-carries-another-host-header` | 0 |
| `call-results-have-no-allowance` | 0 |
| `calls-have-no-user-agent` | 0 |
| `calls-prints-a-secret` | 0 |
| `continuation-halts-on-one-bad-request` | 0 |
| `continue-takes-an-old-releases-hourly-backup` | 0 |
| `continue-takes-one-file-twice` | 0 |
| `crashed-import-exhausts-the-hosts` | 0 |
| `cut-https-result-looks-whole` | 0 |
| `damaged-disk-blocks-recovery` | 0 |
| `damaged-module-dooms-later-guests` | 0 |
| `dead-host-leaves-timing-to-two` | 0 |
| `dead-merchant-blocks-a-full-outbox` | 0 |
| `debug-sections-stretch-a-failover` | 0 |
| `deploy-before-a-rebuild-takes-a-lost-name` | 0 |
| `drain-calls-the-last-copies-no-replicas` | 0 |
| `drain-misses-a-quarantined-guests-seats` | 0 |
| `early-etcd-cannot-list-the-guests` | 2 |
| `empty-page-of-s3-blocks-the-copy-and-the-restore` | 0 |
| `empty-token-opens-a-guest` | 0 |
| `encrypted-ledger-has-no-backup` | 0 |
| `end-of-overlap-splits-the-replicas` | 0 |
| `example-ledger-holds-money-for-ever` | 0 |
| `failed-token-command-shuts-a-tenant-out` | 0 |
| `failing-calls-stall-the-gateway` | 0 |
| `failing-timer-blocks-the-purge` | 0 |
| `failures-suspend-a-guest` | 0 |
| `fast-clients-repeat-charges-after-a-restore` | 0 |
| `fat-settings-delay-failover` | 0 |
| `few-reports-slow-a-guest-for-an-hour` | 0 |
| `flipped-bit-in-the-archive-charges-twice` | 0 |
| `flipped-bit-pauses-a-large-guest` | 0 |
| `flipped-bit-rewrites-a-payment` | 0 |
| `forced-recovery-drops-inputs-that-a-gateway-has` | 0 |
| `forged-backup-outgrows-its-count` | 0 |
| `forged-backup-outgrows-its-room` | 0 |
| `forget-deletes-the-last-copies` | 0 |
| `forgotten-key-charges-twice` | 0 |
| `four-replicas-lose-payments-with-a-zone` | 0 |
| `frozen-gateway-fails-an-approved-call` | 0 |
| `full-store-cannot-send-what-would-empty-it` | 1 |
| `full-store-charges-and-does-not-book` | 0 |
| `gateway-lost-on-a-rung` | 0 |
| `go-charges-inside-a-transaction` | 0 |
| `go-flushes-a-reply-inside-a-transaction` | 0 |
| `go-garbage-fails-every-request` | 0 |
| `go-ignores-its-time-zone` | 0 |
| `guest-cannot-call-its-sibling` | 0 |
| `guest-is-unarchived-while-one-archiver-is-lost` | 0 |
| `guest-moves-its-own-median` | 0 |
| `hanging-merchant-fails-a-banks-answers` | 0 |
| `held-call-charges-a-cancelled-order` | 0 |
| `held-guest-drops-saved-inputs` | 0 |
| `held-requests-kill-the-gateway` | 0 |
| `history-misses-files-and-answers` | 0 |
| `hono-redirects-to-no-host` | 0 |
| `hop-flood-delays-other-guests` | 0 |
| `hop-hoards-replies` | 0 |
| `hot-standby-kills-gateways` | 2 |
| `hung-disk-blocks-replacement` | 0 |
| `hung-spares-prolong-the-pause` | 0 |
| `javascript-500-keeps-a-payment` | 0 |
| `javascript-books-the-wrong-day` | 0 |
| `javascript-continue-pays-twice` | 0 |
| `javascript-differs-from-node` | 0 |
| `javascript-frees-a-live-payment` | 0 |
| `javascript-garbles-a-timers-name` | 0 |
| `javascript-has-no-rsa-or-aes` | 0 |
| `javascript-set-misses-a-number` | 0 |
| `javascript-weakmap-hangs-the-guest` | 0 |
| `joined-replies-kill-the-gateway` | 0 |
| `jwt-caps-go-at-sixty-a-second` | 0 |
| `ladder-strands-a-guest` | 0 |
| `large-backup-cannot-be-restored` | 0 |
| `large-bodies-delay-a-neighbour` | 0 |
| `large-ledger-never-regains-its-fourth-replica` | 0 |
| `large-module-has-no-backup` | 0 |
| `large-result-gives-clients-each-others-replies` | 0 |
| `late-crash-halts-a-stock-go-server` | 1 |
| `lax-answers-look-like-failures` | 0 |
| `leaders-death-amid-replace-leaves-no-guest` | 0 |
| `ledger-is-full-in-minutes` | 124 |
| `listening-server-loses-a-calls-result` | 0 |
| `log-file-lets-an-upgrade-empty-a-ledger` | 0 |
| `long-host-name-fails-a-neighbours-payment` | 0 |
| `long-pause-fails-charged-orders` | 0 |
| `long-pause-floods-the-hosts` | 0 |
| `long-queue-makes-a-guest-unrestorable` | 0 |
| `lost-archiver-stops-a-guests-clock` | 0 |
| `lost-archiver-strands-a-restore` | 0 |
| `lower-open-calls-spoils-the-archive` | 0 |
| `lowered-quota-spoils-the-archive` | 0 |
| `machine-kills-a-gateway-with-an-open-payment` | 0 |
| `many-moves-wedge-the-leader` | 0 |
| `merchants-share-idempotency-keys` | 0 |
| `missing-file-stalls-the-whole-s3-copy` | 0 |
| `misspelt-decision-charges-twice` | 0 |
| `misspelt-member-opens-a-guest` | 0 |
| `module-kills-controllers` | 0 |
| `move-beside-open-uploads-stalls-a-guest` | 0 |
| `move-throws-away-the-last-copy` | 0 |
| `move-without-etcd-stops-the-guest` | 0 |
| `moved-call-charges-a-keyless-bank-twice` | 0 |
| `mute-leader-holds-up-a-failover` | 0 |
| `namesake-deletes-a-tenants-backups` | 0 |
| `neighbour-cuts-a-guests-speed` | 0 |
| `new-limit-empties-a-guests-memory` | 0 |
| `new-namesake-takes-a-siblings-call-again` | 0 |
| `no-alert-before-a-machine-is-one-too-many` | 0 |
| `nodes-of-a-machine-share-one-user` | 0 |
| `old-archiver-overwrites-its-s3-copy` | 0 |
| `old-archivers-folder-is-a-witness` | 0 |
| `old-etcd-brings-old-code-back` | 0 |
| `old-etcd-empties-a-newer-guests-archive` | 0 |
| `old-etcd-revives-a-stopped-guest` | 0 |
| `old-etcd-revives-a-tenants-withdrawn-token` | 0 |
| `old-etcd-strands-an-upgraded-guest` | 0 |
| `old-program-keeps-a-replaced-secret` | 2 |
| `old-rust-program-eats-new-timers` | 2 |
| `one-batch-slows-a-guest-for-long` | 0 |
| `one-burst-of-uploads-blocks-all-for-good` | 0 |
| `one-host-kills-its-gateway` | 2 |
| `one-host-pauses-its-guests` | 2 |
| `one-host-rewrites-a-balance` | 0 |
| `one-host-rolls-a-guest-back` | 2 |
| `one-host-rolls-a-guest-back-alone` | 2 |
| `one-host-takes-a-name-in-a-rebuild` | 0 |
| `one-unreadable-object-blocks-every-restore` | 0 |
| `one-upload-gets-payments-refused` | 0 |
| `open-calls-use-up-descriptors` | 0 |
| `ordinary-key-pays-again-after-a-restore` | 0 |
| `outputs-stop-with-a-replica-down` | 0 |
| `overdue-timers-fire-out-of-order` | 0 |
| `overlap-waits-for-a-long-report` | 1 |
| `overload-makes-all-wait` | 1 |
| `own-modules-fill-etcd` | 0 |
| `own-modules-stretch-a-failover` | 0 |
| `partner-stalls-the-gateway` | 0 |
| `partners-429-frees-a-charged-key` | 0 |
| `passed-on-flood-refuses-its-neighbour` | 1 |
| `pause-crashes-a-scan` | 0 |
| `pause-fails-orders-for-too-many-calls` | 0 |
| `paused-host-stalls-a-quiet-guest` | 0 |
| `paused-host-stalls-guests-that-share-a-spare` | 0 |
| `planned-move-fails-requests-at-a-slow-bank` | 0 |
| `planned-move-loses-approvals` | 0 |
| `planned-move-refuses-uploads` | 0 |
| `power-cut-loses-calls` | 1 |
| `power-cuts` | 0 |
| `purged-store-stays-full` | 0 |
| `raised-quota-makes-a-ledger-unmountable` | 0 |
| `rebuild-lets-a-revoked-host-back-in` | 0 |
| `rebuild-refuses-large-modules` | 0 |
| `rebuild-revives-a-stopped-guest` | 0 |
| `rebuild-serves-an-abandoned-namesake` | 0 |
| `rebuild-takes-two-stale-replicas-for-current` | 0 |
| `recipe-books-two-orders-as-one` | 0 |
| `redeploy-renews-the-rations` | 0 |
| `redirect-garbles-an-accent` | 0 |
| `refused-restore-halts-a-quarantined-guest` | 0 |
| `refused-restore-halts-a-rebuilt-guest` | 0 |
| `refused-upgrade-loses-a-payment` | 0 |
| `released-fork-pays-a-jobs-later-steps-again` | 0 |
| `removed-overlap-stays-and-charges-twice` | 0 |
| `repeat-refused-with-422-looks-declined` | 0 |
| `repeated-roll-leaves-a-machine-drained` | 0 |
| `replace-deletes-a-guest-it-cannot-start` | 0 |
| `replace-deletes-payments-of-absent-hosts` | 0 |
| `replace-undoes-a-change-of-token` | 0 |
| `reply-beats-its-deadline` | 0 |
| `report-over-a-mebibyte` | 0 |
| `resource-faults` | 0 |
| `restart-reorders-answered-requests` | 0 |
| `restarted-hosts-delay-a-later-failover` | 0 |
| `resting-gateway-neither-serves-nor-refuses` | 0 |
| `restore-amid-overlap-books-no-charge` | 0 |
| `restore-charges-a-timer-twice` | 0 |
| `restore-charges-twice` | 0 |
| `restore-charges-twice-after-an-open-call` | 0 |
| `restore-charges-twice-after-five-seconds` | 0 |
| `restore-fires-timers-early` | 0 |
| `restore-from-a-file-revives-a-withdrawn-token` | 0 |
| `restore-is-unpacked-before-its-quota` | 0 |
| `restore-takes-an-older-namesake` | 0 |
| `restored-control-machine-serves-an-old-ledger` | 0 |
| `restored-guest-repeats-its-random-keys` | 0 |
| `result-stops-outputs-with-a-replica-down` | 1 |
| `retry-after-date-is-ignored` | 0 |
| `retry-after-is-answered-for-ever` | 1 |
| `returning-controller-deposes-healthy-gateways` | 0 |
| `revoke-destroys-a-guest` | 0 |
| `revoked-token-outlives-an-overlap` | 0 |
| `rewritten-ledger-stops-all-its-hosts` | 0 |
| `roll-charges-open-orders-twice` | 0 |
| `roll-restarts-the-only-new-gateway` | 0 |
| `roll-takes-a-cut-off-etcd-for-whole` | 0 |
| `roll-wipes-a-stopped-guests-archive` | 0 |
| `rot-gathers-in-a-stopped-guests-archive` | 0 |
| `rotation-shuts-out-every-client` | 0 |
| `rotted-snapshots-lose-a-guest` | 0 |
| `rust-scan-undoes-its-own-writes` | 0 |
| `s3-revives-a-stopped-guest-with-an-old-ledger` | 0 |
| `second-failure-stalls-a-large-guest` | 1 |
| `second-loss-pauses-a-large-guest` | 1 |
| `second-move-loses-open-calls` | 0 |
| `second-pause-stalls-a-large-guest` | 0 |
| `setting-under-a-table-opens-a-guest` | 0 |
| `short-log-loses-a-payment` | 2 |
| `short-memory-pauses-for-good` | 0 |
| `short-stall-wastes-the-standby` | 0 |
| `siblings-reads-evict-clients-replies` | 0 |
| `silent-first-address-fails-every-call` | 0 |
| `silent-fourth-seat-stalls-a-move` | 0 |
| `simulator-seeds` | 0 |
| `site-restore-drops-a-call-to-a-sibling` | 0 |
| `site-restore-fails-calls-between-guests` | 0 |
| `site-restore-leaves-a-guest-out` | 0 |
| `site-restore-revives-a-revoked-token` | 0 |
| `site-restore-revives-a-stopped-guest` | 0 |
| `site-restores-advice-gives-an-empty-guest` | 0 |
| `slow-calendar-resends-an-old-call` | 0 |
| `slow-call-spoils-an-upgrade` | 1 |
| `slow-etcd-spoils-a-final-backup` | 0 |
| `slow-gateway-suspends-its-guests` | 0 |
| `slow-guest-shuts-nginx-for-all` | 0 |
| `slow-guests-block-replacement` | 0 |
| `slow-host-stalls-a-moving-guest` | 0 |
| `slow-partner-caps-the-rate` | 0 |
| `slow-partner-turns-the-clock-back` | 0 |
| `slow-request-starves-newcomers` | 0 |
| `slow-spares-are-tried-in-turn` | 0 |
| `spare-old-controller-charges-twice` | 0 |
| `stale-gateway-archives-a-withdrawn-token` | 0 |
| `standby-strands-a-guest` | 0 |
| `standbys-shut-out-new-guests` | 0 |
| `starved-gateway-charges-its-guests` | 0 |
| `status-deposes-the-leader` | 0 |
| `status-hides-a-dead-etcd` | 0 |
| `stepped-calendar-undoes-a-restores-410` | 0 |
| `stop-after-a-rebuild-skips-the-archive` | 0 |
| `stop-backup-misses-payments` | 0 |
| `stop-deletes-without-asking` | 0 |
| `stop-of-a-quarantined-guest-has-no-fence` | 0 |
| `stopped-guest-leaves-cards-on-disk` | 0 |
| `storm-holds-up-a-failover` | 0 |
| `storm-leaves-a-guest-paused` | 0 |
| `storm-settles-every-key` | 0 |
| `tenant-cannot-see-its-store-fill` | 0 |
| `tenant-grows-etcd-without-bound` | 0 |
| `tenant-is-told-to-stop-its-guest` | 2 |
| `tenants-churn-fills-the-archivers` | 0 |
| `tenants-holds-stall-a-failover` | 0 |
| `tenants-json-stalls-the-leader` | 0 |
| `tls-chatter-exhausts-memory` | 0 |
| `tls-hellos-exhaust-memory` | 0 |
| `two-hung-disks-look-healthy` | 0 |
| `undone-force-lets-a-request-halt-the-guest` | 0 |
| `undone-upgrade-strands-a-fourth-replica` | 0 |
| `unseen-rot-destroys-a-guest` | 0 |
| `unsendable-webhook-is-committed` | 0 |
| `unsigned-repeat-gets-a-signers-reply` | 0 |
| `until-before-allow-call-charges-twice` | 0 |
| `until-brings-a-replaced-secret-back` | 0 |
| `until-brings-a-withdrawn-token-back` | 0 |
| `until-goes-to-the-wrong-moment` | 0 |
| `until-takes-a-stale-archivers-end` | 0 |
| `unused-key-is-perhaps-carried-out` | 0 |
| `update-of-libc-stops-hosts-compiling` | 0 |
| `upgrade-drops-a-captures-result` | 0 |
| `upgrade-guide-restarts-a-missing-unit` | 0 |
| `upgrade-keeps-first-module` | 0 |
| `utf16-password-locks-a-backup` | 0 |
| `waiting-go-transaction-loses-deposits` | 2 |
| `waking-gateway-denies-a-restored-guest` | 0 |
| `webhook-needs-the-operator` | 0 |
| `wrong-calendar-empties-an-archiver` | 0 |
| `wrong-calendar-ends-a-forks-423` | 0 |
| `wrong-clock-charges-twice` | 0 |
| `young-gateway-leaves-orphans` | 0 |
| `zone-loss-destroys-guests` | 0 |
| `zone-loss-sets-off-an-avalanche` | 0 |
| `zones-outage-puts-a-quorum-in-one-zone` | 0 |
