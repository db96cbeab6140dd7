# The faults that 0.2.0 admitted

A model read the documents, journal, tests and history of 7e8ce1c3, and numbered each fault that they admit. Of these 105, 15 are fixed and 90 are among the known issues. None was shown to be no bug.

Many that are listed are mended in part. The README's line says what is left, and a comment in its source has the number.

| row | fault | now |
| --- | --- | --- |
| K1 | `restore --replace` deletes a cut-off guest | [Fixed](bugs/replace-deletes-payments-of-absent-hosts.md) |
| K2 | Two disks lost after a snapshot and a new gateway | [Fixed](bugs/forced-recovery-drops-inputs-that-a-gateway-has.md) |
| K3 | Two disks lost in a very long pause | Listed under [lost data](../README.md#lost-data) |
| K4 | A lying host denies an input | Listed under [lost data](../README.md#lost-data) |
| K5 | An upgrade empties a ledger in memory | [Fixed](bugs/a-key-lets-an-upgrade-empty-a-ledger.md) |
| K6 | A nearly full store charges and does not book | Listed under [lost data](../README.md#lost-data) |
| K7 | A site's last second | Listed under [lost data](../README.md#lost-data) |
| K8 | A site lost in an outage of archivers | Listed under [lost data](../README.md#lost-data) |
| K9 | A rebuild serves a namesake | Listed under [lost data](../README.md#lost-data) |
| K10 | A namesake deletes backups | [Fixed](bugs/namesake-deletes-a-tenants-backups.md) |
| K11 | An upgrade drops background work | Listed under [lost data](../README.md#lost-data) |
| K12 | Go replies within a transaction | [Fixed](bugs/go-flushes-a-reply-inside-a-transaction.md) |
| K13 | A listening server's results are dropped | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K14 | 410 or 422 after a 202 | Listed under [wrong answers](../README.md#wrong-answers) |
| K15 | Two seats in one zone | Listed under [lost data](../README.md#lost-data) |
| K16 | Archivers lost with the site | Listed under [lost data](../README.md#lost-data) |
| K17 | Rot in a stopped guest's archive | Listed under [lost data](../README.md#lost-data) |
| K18 | Two old disks | Listed under [lost data](../README.md#lost-data) |
| K19 | The example ledger holds money | [Fixed](bugs/example-ledger-holds-money-for-ever.md) |
| K20 | Calls repeated in a roll | Listed under [wrong answers](../README.md#wrong-answers) |
| K21 | A released fork charges again | [Fixed](bugs/released-fork-pays-a-jobs-later-steps-again.md) |
| K22 | `--continue` takes a file twice | Listed under [wrong answers](../README.md#wrong-answers) |
| K23 | S3 revives a stopped guest | Listed under [wrong answers](../README.md#wrong-answers) |
| K24 | A waking gateway's 404 | [Fixed](bugs/waking-gateway-denies-a-restored-guest.md) |
| K25 | A held call outlasts a timer | Listed under [wrong answers](../README.md#wrong-answers) |
| K26 | Unknown outcomes when a gateway dies | Listed under [wrong answers](../README.md#wrong-answers) |
| K27 | "Paid", and booked as unknown | Listed under [lost data](../README.md#lost-data) |
| K28 | A partner's header frees a key | [Fixed](bugs/partners-429-frees-a-charged-key.md) |
| K29 | JavaScript's 500 keeps a payment | [Fixed](bugs/javascript-500-keeps-a-payment.md) |
| K30 | An overlap shares no lock | Listed under [wrong answers](../README.md#wrong-answers) |
| K31 | An old etcd serves a stale ledger | Listed under [lost data](../README.md#lost-data) |
| K32 | Random numbers repeat after a restore | Listed under [wrong answers](../README.md#wrong-answers) |
| K33 | The fleet's unchecked replies | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K34 | 51 replies counted as wrong | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K35 | Early timers | Listed under [wrong answers](../README.md#wrong-answers) |
| K36 | 410 for an unused UUIDv7 | Listed under [wrong answers](../README.md#wrong-answers) |
| K37 | 422 for a true repeat | Listed under [wrong answers](../README.md#wrong-answers) |
| K38 | HAProxy and long names | Listed under [the rest](../README.md#the-rest) |
| K39 | Two wrong replicas of four | Listed under [wrong answers](../README.md#wrong-answers) |
| K40 | JavaScript differs from Node | Listed under [wrong answers](../README.md#wrong-answers) |
| K41 | Excused failures of conformance | Listed under [wrong answers](../README.md#wrong-answers) |
| K42 | The status hides a dead etcd | [Fixed](bugs/status-hides-a-dead-etcd.md) |
| K43 | A learner waits for a lost module | [Fixed](bugs/undone-upgrade-strands-a-fourth-replica.md) |
| K44 | A storm of retries | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K45 | A flood on a starved gateway | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K46 | A crash halts a concurrent server | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K47 | An untraced halt of Go | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K48 | 16 MiB crash a Go guest | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K49 | A broken host stops a new gateway | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K50 | Hosts run out of memory | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K51 | Requests that were never answered | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K52 | The acquirer under overload | Listed under [the rest](../README.md#the-rest) |
| K53 | Go with no SDK takes no request | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K54 | A full store is stuck | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K55 | Archivers fell minutes behind | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K56 | A pause of 17 s in the simulator | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K57 | One page rots twice | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K58 | Commands and a dead leader | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K59 | Slow revivals | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K60 | A small guest's large backup | [Fixed](bugs/small-guests-backup-is-refused.md) |
| K61 | A key by crashes | Listed under [security](../README.md#security) |
| K62 | A key by starts | Listed under [security](../README.md#security) |
| K63 | The bound allows a key | Listed under [security](../README.md#security) |
| K64 | A shared gateway leaks | Listed under [security](../README.md#security) |
| K65 | A tenant on two hosts | Listed under [security](../README.md#security) |
| K66 | The admin port leaks | Listed under [security](../README.md#security) |
| K67 | Other channels | Listed under [security](../README.md#security) |
| K68 | A repeat needs no signature | Listed under [security](../README.md#security) |
| K69 | Callers share keys | Listed under [security](../README.md#security) |
| K70 | Revoked credentials return | Listed under [security](../README.md#security) |
| K71 | Keys that cannot be rotated | Listed under [security](../README.md#security) |
| K72 | A host foresees random numbers | Listed under [security](../README.md#security) |
| K73 | Tenants share a process | Listed under [security](../README.md#security) |
| K74 | A broken host exhausts others | Listed under [security](../README.md#security) |
| K75 | One browser origin | Listed under [security](../README.md#security) |
| K76 | An origin's DNS turns inward | Listed under [security](../README.md#security) |
| K77 | Secrets in backups | Listed under [security](../README.md#security) |
| K78 | What a stop leaves | Listed under [security](../README.md#security) |
| K79 | The history can be rewritten | Listed under [security](../README.md#security) |
| K80 | No limit for each address | Listed under [security](../README.md#security) |
| K81 | Outputs wait behind a result | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K82 | Outputs wait in a pause | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K83 | Release at a deadline | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K84 | A lost zone's pause | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K85 | Both leaders lost | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K86 | A large guest's second loss | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K87 | A broken learner | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K88 | A fourth replica is taken | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K89 | Other pauses over 2 s | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K90 | Untraced pauses and shifts | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K91 | Two equal proposals decide | Listed under [the rest](../README.md#the-rest) |
| K92 | A tenth of the fleet's rate | Listed under [the rest](../README.md#the-rest) |
| K93 | 60 ordinary keys a second | Listed under [the rest](../README.md#the-rest) |
| K94 | Go and JavaScript's rate | Listed under [the rest](../README.md#the-rest) |
| K95 | Wrong bits are found late | Listed under [the rest](../README.md#the-rest) |
| K96 | The meter delays honest guests | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K97 | Overload makes requests wait | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K98 | An upgrade holds requests | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K99 | A planned move gives 504 | [Fixed](bugs/sigterm-drops-approvals-that-nobody-has-asked-for.md) |
| K100 | Requests failed in a rotation | Listed under [crashes and hangs](../README.md#crashes-and-hangs) |
| K101 | Large bodies delay neighbours | Listed under [the rest](../README.md#the-rest) |
| K102 | Healthy replicas are replaced | Listed under [slow replies and pauses](../README.md#slow-replies-and-pauses) |
| K103 | The README denied losses | [Fixed](../docs/known-issues.md) |
| K104 | Open bugs lack tests | Listed [above them all](../docs/known-issues.md) |
| K105 | systemd and Grafana are untried | Listed under [the rest](../README.md#the-rest) |
