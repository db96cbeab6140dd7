# Bugs, one by one

Each entry says how a bug showed, what caused it, how it was mended, which test shows it and what the fix cost. A name in backquotes after
"Script" is that of the script that first showed it on real processes. Those scripts are not part of the repository; the tests are.
[What the mends cost together](what-the-mends-cost.md) has an entry of its own.

## Open when they were written

So were some cases of those that are [mended in part](#mended-in-part). [The known issues](../../docs/known-issues.md) are the one list of what is open now.

- [Keys that still come through one host](keys-that-still-come-through-one-host.md): by a pause, by a crash, behind a very slow host, and behind or within a heavy start.
- [A tick used up the rehearsals of a key](a-tick-used-up-a-keys-rehearsals.md): without their limit, a tick shut out all requests.
- [No rule keeps every timer's key](no-rule-keeps-every-timers-key.md): why a restore can still charge twice, or not at all.
- [Nothing gets ahead of the archive](nothing-gets-ahead-of-the-archive.md): starts, upgrades and stops wait for what a replay needs.
- [Cards charged twice in a roll](cards-charged-twice-in-a-roll.md): the last release does that whenever it takes a guest over.
- [Loose ends of restores and calls](loose-ends-of-restores.md): crowds of open calls, early timers, encrypted backups, TLS resumption, and a default for slow calls in upgrades.
- [A job that polls or sleeps between two calls loses its keys in a restore](a-job-that-pauses-loses-its-keys.md): three mends were tried, and each broke other keys.
- [A timer's later call holds the time, and is charged twice](a-later-call-held-the-time.md): previews with false clocks mended that, and were undone.
- [A timer's later call takes the key of a like order](a-later-call-takes-a-like-orders-key.md), which commit 9f02c04a did not.
- [Bursts that are repeated after a 503 keep a guest's limit](retried-bursts-keep-a-limit.md): all that was refused comes back together.
- [A late crash halts a stock Go server](late-crash-halts-a-stock-go-server.md): a restart by default would empty a ledger in memory.
- [Limits that stand](limits-that-stand.md): those that were known before.
- [A gateway that alone cannot reach the archivers keeps its guests](a-gateway-cut-from-the-archivers-keeps-its-guests.md)
- [A stored call's result, or a feed, turns a crash into a halt](a-stored-result-or-a-feed-makes-a-crash-final.md)
- [A clean stop is restored as short](a-clean-stop-is-restored-as-short.md)
- [A failed transaction poisons a shared queue](a-failed-transaction-poisons-a-queue.md)
- [One new declaration ends all repeats after a restore](one-declaration-ends-all-repeats.md)
- [An exact restore drops a setting that was given again](exact-restore-drops-what-was-given-again.md)
- [`restore --until` never reaches an earlier guest of the name](until-never-reaches-an-earlier-namesake.md)
- [Stalls keep an overloaded guest's limit down](stalls-kept-a-limit-down.md)
- [A lost zone under load starts a storm](a-lost-zone-under-load-starts-a-storm.md)
- [A stalled gateway leaves an input's timing to two replicas](a-stalled-gateway-leaves-timing-to-two.md)
- [A hashed key passes for a UUIDv7](a-hashed-key-passes-for-a-uuid.md)
- [Restart on crash lets an upgrade empty a ledger](restart-on-crash-lets-an-upgrade-empty-a-ledger.md)
- [Wrong calendars at a restart fire timers early](wrong-calendars-at-a-restart-fire-timers-early.md)
- [A drill on copied folders hides the real ones](a-drill-on-copied-folders-hides-the-real-ones.md)
- [A gateway that has just been cut off refuses for good](a-gateway-just-cut-off-refuses-for-good.md)

## Mended in part

- [An injected cut between a gateway and an archiver cut nothing](an-injected-cut-cut-nothing.md)
- [An older controller won the election](an-older-controller-won-the-election.md)
- [Parking let a gateway cut the only other copy of some inputs](parking-let-a-gateway-cut-its-log.md): two lost disks then cost them. They still do after a very long pause, or after an early snapshot and a change of gateway.
- [A gateway that was cut from the hosts](a-gateway-cut-from-the-hosts.md) was the first choice for the next guest, and kept those that it could not start or repair. It still pauses its guests for 4 s.
- [Noise halves an honest heavy guest](noise-halves-a-heavy-guest.md): one stall counted as dozens. It still can if one host has most of the noise.
- [Five more keys through one host](five-more-keys-through-one-host.md): a reset, overruns and a host a quarter as fast carry none any more. A pause and a start still do.
- [Upgrades slowed an honest guest](upgrades-slow-an-honest-guest.md): the blame for a heavy start was worse than the key that it stopped, and is undone.
- [A damaged secret in etcd gave a true repeat 422](a-damaged-secret-gave-422.md)
- [A pause used up a call's timeout](a-pause-used-up-a-calls-timeout.md): the SDKs now leave the timing to the gateway. A guest's own timer now [counts only a rung](../a-clock-that-stands-in-a-pause.md).
- [Five faults in the keys of restored timers](five-faults-in-the-keys-of-timers.md): four are mended, and a limit on the counts stands.
- [Quiet guests were left unread along with a flood](quiet-guests-rested-with-a-flood.md): a thread that rested read nobody. The core thread now takes guests in turn, but with almost no CPU they still wait.
- [A bad request held a concurrent server](a-bad-request-held-a-go-server.md): other replies now wait for its handler. It still does if that handler waits before it crashes.
- [A restore charged a timer's work twice](restore-charges-a-timer-twice.md): a rehearsal now finds what a timer's bytes are for. It still can if the timer's next call does not carry them.
- [One host withheld a saved input](a-short-log-lost-a-payment.md): a recovery waited 20 ms for the seat that had it. It still can if an honest seat fails too, and no controller heard the gateway.
- [A stop or a replacement lost replies to a change of gateway](a-replacement-lost-replies.md): the fence is now in etcd, and the seal comes last.
- [Busy archivers stayed behind](busy-archivers-stayed-behind.md): three ways in which being late made them later.
- [A stop trusted an archive that had rotted](a-stop-trusted-a-rotten-archive.md): archivers now reread their copy before hosts delete theirs.
- [A call timed out because its result was parked](a-parked-result-timed-out.md): a result now stops its guest's clock, and so its later outputs and its backups.
- [A liar stretched a gateway's failover](a-liar-stretched-a-failover.md): three waits added up, and a deaf gateway was missed late. It still can by doling out a long log.
- [One host paused its guests for ever](one-host-paused-its-guests.md): a replica's progress was judged by its own host's word. As a learner it is now raced, but still costs one long pause where there is no room for that.
- [A large guest's second fault](a-large-guests-second-fault.md): a silent seat stands by, and a guest that is slow to build has a reserve. A third loss within the time of a copy is still open.
- [An overload in which all seemed to wait](an-overload-that-was-the-generators.md): the generator was out of CPU, and an overload in bursts was shed badly. The first bursts are still admitted whole.
- [A stall halved a guest's speed](a-stall-halved-a-guests-speed.md). Noise that is taken for a straggler still can.
- [A refusal hid an unknown outcome](a-refusal-hid-an-unknown-outcome.md): only a header told the guest that an earlier sending may have been carried out. A true refusal can now give status 0.
- [HAProxy refused a reply for its headers](haproxy-refuses-a-replys-headers.md): many now pass, but a name of over 255 bytes still does not.
- [A tenant's start took another's standby](a-start-took-anothers-standby.md): now only from a tenant with more guests. Still open in a full cluster.
- [Silent bystanders held every reply for 0.6 s](silent-bystanders-held-every-reply.md)
- [Stalls replaced healthy replicas](stalls-replaced-healthy-replicas.md)
- [A webhook carried its guest's identity](a-webhook-carried-its-guests-identity.md)
- [Stalled origins held back a large result](stalled-origins-hold-back-a-large-result.md)

## Disks and memory

- [Rot that nobody read](rot-that-nobody-read.md): three sound replicas were thrown away for one rotted bit each.
- [A guest that had lost two disks could not be forced on](a-guest-that-could-not-be-recovered.md): its gateway lived, so it did not count as waiting.
- [A forced recovery threw away a live gateway's log](a-forced-recovery-threw-away-a-live-log.md): it is now refused while that gateway can fill the seats.
- [A forced recovery needed a restart of the last host](a-forced-recovery-needs-a-restart.md), which had forgotten its snapshot.
- [The fetch of a pause's log choked a thin link](a-fetch-choked-a-thin-link.md): a new gateway asked again before the answer had come.
- [That fetch then slept for minutes](a-fetch-slept-for-minutes.md) after the links had healed.
- [A forced recovery was refused for a seat that had a log and no snapshot](force-refused-with-a-log-but-no-snapshot.md): the gateway waited for it to take its snapshot back.
- [A flipped bit in an old entry stopped a replica](a-field-that-no-checksum-covered.md): no checksum covered the fields that its format lacks.
- [A repeat that was parked outlived its key](a-parked-repeat-outlived-its-key.md): keys aged while their requests waited for a third seat.
- [A guest that had parked all it may could not be backed up](full-parking-could-not-be-backed-up.md): two bounds of 96 MiB met.
- [A seat with a slow disk stopped a guest](a-slow-disk-undid-parking.md): it passed for one that the guest had outrun.
- [Parking took a guest off its rung at once](parking-dropped-a-rung.md): a way down that the schedule does not allow.
- [Hashing what was parked spent a guest's budget of slips](parked-inputs-spent-the-budget.md): much work brought each snapshot forward.
- [Rot under a paused guest](rot-under-a-paused-guest.md): it waited for a snapshot, which waited for a seat, which waited for it.
- [A forged page hid rot](a-forged-page-hid-rot.md): a page from another seat was taken on its checksum.
- [Two versions of a page with one checksum hid rot](two-versions-of-a-page-hid-rot.md): a guest could make them.
- [A half-received snapshot stayed on the disk](a-half-received-snapshot-stayed.md): only the next transfer on its track replaced it.
- [A bit that flipped before a snapshot was written](a-flip-before-a-snapshots-write.md): its checksums held, and no restore would accept it.
- [The stronger hash slowed a guest that writes to many pages](scattered-writes-cut-a-guests-speed.md): its own writes did the hashing.
- [A supplier that never ends](a-supplier-that-never-ends.md): a broken host could fill a newcomer's disk, or hold it up for minutes with false pages.
- [A replica that was given up kept its disk busy](an-erasure-behind-hundreds-of-writes.md): its erasure waited behind 412 writes.
- [A race on a narrow link](a-race-on-a-narrow-link.md): two honest suppliers held each other up.
- [Seats that were nearly alike were blamed](seats-that-were-nearly-alike.md): 2 ms of a step of 700.
- [Two forged roots](two-forged-roots.md) spoiled the snapshot that followed them.
- [A snapshot that was moved aside](a-snapshot-that-was-moved-aside.md): its host went on writing to it.
- [One damaged disk and a power cut stopped a guest for good](a-damaged-disk-blocked-a-recovery.md): the longest log was fetched and refused for ever.
- [A flipped index understated a log](a-flipped-index-understated-a-log.md): no checksum covered where a log starts.
- [A flipped bit in translated code was never mended](a-flipped-bit-in-translated-code.md): every rebuild used the same translation.
- [A flipped bit in an idle guest's stack was not found](idle-stack-is-never-checked.md): scrubbing read only pages.
- [Outputs stopped while a replica was down and an input waited](outputs-stop-while-an-input-waits.md): the clock stopped at the anchor of an input that two seats may not time.
- [A guest that was down to two seats could not be backed up](no-backup-with-a-seat-down.md), while an input waited.
- [An overloaded guest's cut was never made](a-cut-that-was-never-made.md): a report of a sync wiped out the verdict before each tick.
- [The end of a long pause flooded the hosts](a-long-pause-flooded-the-hosts.md): each of its checkpoints copied all the inputs that waited.
- [A short lack of memory paused a guest for good](a-short-lack-of-memory-paused-for-good.md): a failed restore was never tried again.
- [Two hung disks stopped a guest that was said to serve](two-hung-disks-look-healthy.md)
- [A hung disk under a quiet guest blocked the replacement of another seat](hung-disk-blocks-replacement.md)
- [Idle hosts with hung disks were the first choice for a new replica](hung-spares-prolong-the-pause.md)
- [One slow sync threw away a ready standby](one-slow-sync-drops-the-standby.md)

## One broken host

- [One host rolled a guest back to its birth](one-host-rolled-a-guest-back.md): a recovery checked a log against a later claim than the one it was chosen for.
- [One host rewrote a balance](one-host-rewrote-a-balance.md): the state's hash could be forged by any seat, and a backup rested on one host.
- [An epoch that was given out twice let a host forge an entry](one-header-signed-twice.md): Poly1305's key could be used twice.
- [One host killed its gateway](one-host-killed-its-gateway.md): proposals out of order tripped a check.
- [A host that kept diverging was never replaced](a-host-that-kept-diverging.md): each relapse was forgotten once the seat was back.

## Crashes, upgrades and backups of a guest

- [Racing upgrades hung](racing-upgrades-spent-the-slips.md): they had spent the guest's slips.
- [A held guest took minutes to revive](kept-requests-stalled-their-replicas.md): its replicas kept encoding all that it had kept.
- [An upgrade lets a bad request hold a server](an-upgrade-released-a-bad-requests-replies.md): mended by [stated steps](../guests-say-ready-and-saved.md).
- [A look cuts a C server's save short](a-look-cut-a-c-save-short.md): mended by [stated steps](../guests-say-ready-and-saved.md).
- [Busy workers bar an upgrade](busy-workers-bar-an-upgrade.md): mended by [stated steps](../guests-say-ready-and-saved.md).
- [A Go program that warms up never takes over](a-warm-up-never-takes-over.md): mended by [stated steps](../guests-say-ready-and-saved.md).
- [Goroutines that sleep in a loop hang a Go guest](go-sleepers-hang-the-guest.md): mended by [stated steps](../guests-say-ready-and-saved.md).
- [A look for results kept a Go handler's crash from being undone](a-look-kept-a-go-crash-from-being-undone.md): mended by [stated steps](../guests-say-ready-and-saved.md).
- [A refused upgrade and a crash lost confirmed commits](refused-upgrade-loses-a-payment.md): a charge that the journal did not record.
- [A held guest dropped inputs that had their 202](held-guest-drops-saved-inputs.md): only the gateway knows who may be refused.
- [An undone `--force` let one request halt the guest](undone-force-lets-a-request-halt-the-guest.md): two savepoints are needed at once.
- [A guest that was never idle for a day hung its hosts](busy-day-hangs-the-host.md): a span that was cut to 24 hours.
- [A restore charged a partner twice](restore-charges-twice.md): a repeat rejoins the chain of seeds, and a slow call does not end it.
- [A restored request that computed for long lost its keys](restore-charges-a-busy-request-twice.md): a gap in the mend before.
- [A periodic job was charged twice after a restore](a-periodic-job-was-charged-twice.md): a preview misjudged a call at the start of its period, and is undone.
- [A later period's bill took an earlier one's key](a-later-bill-took-an-earlier-key.md), by the same preview.
- [A job that had paused took another order's key](a-sequel-took-another-orders-key.md): the preview of its next calls is undone too.
- [Four bugs in the mends of held and restored guests](held-and-restored-guests.md): a repeat that was none, and dismissals that came late.
- [A held guest said that a kept request was gone](restored-held-guest-calls-a-kept-request-gone.md): its key's age was judged again.
- [A restored guest carried out a kept repeat](restore-carries-out-a-kept-repeat.md): a backup did not say that its first try had been taken.
- [A held guest that kept uploads refused every repeat](held-guest-with-uploads-refuses-every-repeat.md): a backlog that no wait would end.
- [A backup carried out a request that then got 503](backup-carries-out-a-refused-request.md): the gateway did not know what a backup held.
- [A newer backup was taken by an older cluster](newer-backup-on-an-older-cluster.md): it did not name its format.
- [A calendar that stepped back undid a restore's 410](stepped-calendar-undoes-a-restores-410.md): the restore was dated by the present calendar.
- [A forged backup took far more memory than it counted for](forged-backup-outgrows-its-room.md): the core is weighed against the guest.
- [Forged bodies still outgrew their count](forged-waiting-bodies-outgrow-their-count.md): a host holds seven copies, and three were counted.
- [A restore was unpacked before its quota](a-restore-was-unpacked-before-its-quota.md): 5 MiB took 3 GiB.
- [A stopped guest's name was free again after ten seconds](stopped-name-is-free-after-ten-seconds.md)
- [A stopped guest confirmed payments beside its successor](stopped-guest-confirms-payments.md): a stop now fences its guest first, and is refused if too few hear.
- [Two more gaps in the mend of held guests](restored-held-guest-never-answers.md): requests that were held back, and credentials that had changed.

## A guest's calls

- [A cut HTTPS response looked whole](a-cut-https-response.md): the end of a TCP stream is nobody's word.
- [A call that was sent again looked refused](a-repeated-call-looked-refused.md): the bank's 409 was about the second sending, and the card was charged.
- [A call got its first sending's 503, though its second was carried out](moved-call-gets-a-stale-503.md): any two 503s passed for alike.
- [A call got the refusal of its first sending, though its second was carried out](moved-call-gets-a-stale-refusal.md): a gateway between had died.
- [A planned move repeated a true refusal until its timeout](planned-move-repeats-a-true-refusal.md): a gateway that had sent nothing looked like one that had crashed.
- [The checkout declined a card that its first attempt had charged](checkout-declines-a-charged-card.md): the second met a rate limit.
- [An upgrade and a move failed a call that was carried out](an-open-call-lost-its-origin.md): the new gateway judged an old call by the new settings.
- [A move turned an approved payment into a 502](moved-call-fails-a-rust-relay.md): a header that only a repeated call brings.
- [A 304 with a length never reached the guest](responses-that-have-no-body.md): llhttp leaves some of the framing to its caller.
- [One tenant's calls stalled the gateway](calls-stalled-the-gateway.md): calls that fail at once, a partner that never ends, and calls that never end.
- [What the mends of calls broke](what-the-mends-of-calls-broke.md): six faults, which no release had.

## The SDKs

- [A sleep of zero hung a Rust guest](rust-sleep-of-zero-never-yields.md): it was over before it had yielded.
- [An upgrade cut short a job that collects garbage](a-collection-passed-for-waiting.md): the collector's looks passed for waiting.
- [A Go watchdog let an upgrade cut a job short](go-watchdog-lets-an-upgrade-cut-a-job-short.md): its looks passed for waiting, and it was undone.
- [It also kept a failing upgrade or request from being undone](go-watchdog-lets-a-failing-upgrade-take-over.md).
- [It also made a restore charge twice](go-watchdog-makes-a-restore-charge-twice.md).
- [A Go guest's save hung on a call that was overdue](go-save-hangs-on-a-call-that-is-overdue.md): it waited for a result that could not come.
- [JavaScript kept each joined signal](javascript-kept-each-joined-signal.md), and each made the next one dearer.
- [JavaScript kept a listener that had been removed](javascript-kept-a-removed-listener.md), on its signal.
- [JavaScript cancelled a stream that it was told to keep](javascript-cancelled-a-stream-it-was-to-keep.md)
- [JavaScript pulls a stream only once for a read](javascript-pulls-a-stream-only-once.md): a library has since replaced our streams.
- [A server that had closed stdin could not be upgraded](closed-stdin-barred-an-upgrade.md): it was taken for one with threads.
- [A Go guest's look for results got its upgrade refused](go-look-refused-an-upgrade.md), three times in a hundred.
- [An open file let a saved server pay twice](an-open-file-let-a-saved-server-pay-twice.md): a mend that was undone.
- [A new program's first call timed out before it was sent](a-new-programs-first-call-timed-out.md): the same mend.
- [A server that had saved ran on, and paid twice](a-saved-server-paid-twice.md): its looks did not end the save for up to 5 s.
- [A new program that sleeps between its looks never took over](a-sleeping-start-never-took-over.md): it was asked for 100,000 of them.
- [A server that sleeps between its looks could not be upgraded](sleeping-server-can-never-be-upgraded.md): it made too few of them to count as having saved.
- [A Go program took over before it had started](go-upgrade-takes-over-before-it-has-started.md): its garbage collector's polls passed for waiting.
- [An upgrade cut a Go guest's save short](go-upgrade-cuts-its-save-short.md): a look for results passed for the end of it.
- [SQLite failed once its tables were not tiny](sqlite-has-no-temporary-folder.md): the recipe gave it no temporary folder.
- [JavaScript sent a used body again, empty](javascript-resends-an-empty-body.md): a stream did not know that it had been read.
- [JavaScript lost the store's keys that were not text](javascript-loses-keys-that-are-bytes.md): `keys()` decoded them.
- [A Rust relay turned an approval into a 502](rust-relay-fails-an-echoed-key.md): the partner had echoed the call's key.
- [Sleeps that were due hung a Rust guest](rust-sleepers-hang-the-guest.md): they always went before events.
- [A panic after an early reply cost the next client's request](early-reply-fails-the-next-client.md): Go's server had read one byte of it.
- [C's `tercet_get` missed a stored key](c-store-misses-a-key.md): the key lay in the buffer that was freed.
- [JavaScript gave wrong answers](javascript-wrong-answers.md): a newer engine, and no tuning inside it.
- [More wrong answers of JavaScript](javascript-pattern-misses-letters.md): patterns, dates, `for await` and unsigned integers.
- [Three wrong answers that came with the new JavaScript engine](javascript-bugs-of-the-new-engine.md): a sign, ropes, and a variable that was not cleared.
- [JavaScript differed from Node in five more corners](javascript-differs-in-five-corners.md): `for await`, `arguments`, `RegExp.$1`, `encodeInto` and spent bodies.
- [JavaScript differed from Node in loops and in teed streams](javascript-loops-and-tees.md): malformed iterators, `yield` in a loop's head, and `tee()`.
- [Dot segments passed a JavaScript guard](javascript-dot-segments-pass-a-guard.md): `request.url` was not normalised.
- [JavaScript kept what an array had dropped](javascript-keeps-what-an-array-has-dropped.md): `length = 0` skipped elements of a sparse one.
- [JavaScript ignored a listener's veto](javascript-ignores-a-veto.md): and two more gaps in the web's interfaces.
- [JavaScript ignored `NODE_ENV`](javascript-ignores-node-env.md): the build had put "development" there.
- [JavaScript saved the name of a type in place of an upload](javascript-saves-the-name-of-a-type.md): whatever was not bytes was made a string.
- [JavaScript sent the name of a type as a body](javascript-sends-the-name-of-a-type.md): a generator did not count as a stream.
- [A C guest's stack overwrote its ledger](a-c-stack-overwrote-a-ledger.md): the linker's stack grows into the static variables.
- [In JavaScript, axios sent an empty payment](javascript-axios-sends-an-empty-payment.md): the runtime's objects passed for plain ones.
- [JavaScript passed a failed stream for a whole one](javascript-passes-a-failed-stream-for-whole.md): it lost its chunks, and kept its clean end.
- [JavaScript's runtime overwrote the last match](javascript-sdk-overwrites-the-last-match.md): its own patterns were noted too.
- [JavaScript kept a date that was set to NaN](javascript-keeps-a-date-that-is-set-to-nan.md): the setters did not store it.
- [Go's `Serve` turned a bad status into 200](go-serve-turns-a-bad-status-into-200.md): it took a status of 0 for an interim one.
- [Go's `Serve` passed a cut reply for a whole one](go-serve-passes-a-cut-reply.md): it made up the length.
- [A Go guest's look for results held them back](go-look-holds-results-back.md): it waited though no crash could be undone.
- [A Go job lost its calls' results](go-job-loses-its-calls-results.md): each garbage collection fetched one more, and the oldest was dropped.
- [Two readers in the Go SDK lost a result](go-two-readers-lose-a-result.md): one asked while the other made its buffer.
- [JavaScript freed a waiting payment, and three more wrong answers](javascript-frees-a-waiting-payment.md): an edge that the collector did not see.
- [Workers that shared an async generator never finished](javascript-workers-wait-for-ever.md): a queue that was left, and a poor hash.
- [The build of JavaScript renamed classes](javascript-renames-a-class.md): esbuild now keeps names.
- [A request in JavaScript kept a signal that it was told to drop](javascript-keeps-a-dropped-signal.md)
- [JavaScript took nonsense for an address or a date](javascript-takes-nonsense-for-an-address.md): a host was not checked, and a second year replaced the first.
- [JavaScript misread a time west of Greenwich](javascript-misreads-a-western-time.md): a minus that was skipped.

## An old or lost etcd

- [A new leader forgot a guest whose record could not be read](a-new-leader-forgets-an-unreadable-guest.md), and let another take its name.
- [An old etcd undid upgrades](an-old-etcd-undid-upgrades.md): the hosts refuse older settings, and the leader takes the newer ones back from them.
- [Settings that came back too freely](settings-that-came-back-too-freely.md): two faults in the first mend of an old etcd's upgrades.
- [An old etcd shut out its witnesses](an-old-etcd-shut-out-its-witnesses.md): hosts that are newer than the copy, and the names of guests that are.
- [Former seats served an old ledger](former-seats-served-an-old-ledger.md), while all the hosts that knew better were off: the controllers now remember too.
- [A stop believed a revision of a former etcd](a-stop-believed-an-old-revision.md), from a gateway that had not noticed the restore.
- [A round of backups mixed up two guests of one name](a-round-of-backups-mixed-two-guests.md): the new one's backup pushed out the old one's.
- [A drain ended before etcd had its swap](a-drain-ended-before-its-commit.md): the status is ahead of etcd.
- [A stop returned before the seats refused its guest](a-stop-was-ahead-of-its-seats.md): a host serves the former epoch for another second.
- [A former etcd's revisions passed for the present one's](revisions-of-a-former-etcd.md): a gateway that had not noticed the change looked well.
- [A node forgot that it was told to stop](a-node-forgot-that-it-was-to-stop.md): it started again for an older etcd.
- [A leader that nobody heard kept the lead](a-mute-leader-kept-the-lead.md): gateways that dialled again kept it in touch.
- [A guest was said to be gone, and came back](a-stopped-guest-came-back.md): etcd had not confirmed its stop.
- [An upgrade lowered the format of a guest's settings](an-upgrade-lowered-a-format.md): it came in the tick after a rebuild.
- [A name taken in a rebuild](a-name-taken-in-a-rebuild.md): what a seal covers, and what is believed without one.
- [Losing etcd halfway through an upgrade shut the old hosts out](lost-etcd-raises-the-format.md)
- [A restore after a refused rebuild began in the first format](restore-after-a-refused-rebuild.md)
- [Under an old etcd, an upgrade took a guest back to an older format](old-etcd-lowers-a-guests-format.md)

## Gateways and proxies

- [HEAD said that a file was empty](head-says-a-file-is-empty.md): the length of the missing body was given.
- [A streamed upload ended its HTTP/2 connection](streamed-upload-ends-an-http2-connection.md): short frames were taken for a flood.
- [A GOAWAY disowned requests that were carried out](a-goaway-disowned-requests.md): nghttp2 queued it by itself, and went on taking streams.
- [One guest's reply shut nginx for all tenants](one-reply-shuts-nginx-for-all.md): its headers outgrew a buffer, and nginx took each gateway for dead.
- [A stranger's trailer refused the next client's payment](a-trailer-refuses-the-next-clients-payment.md): the parser heeded `Connection: close` after a body.
- [The proxies waited two minutes for a frozen gateway](proxies-wait-for-a-frozen-gateway.md): its kernel took requests on the connections that were kept.
- [The proxies favoured a gateway that refused](proxies-favour-a-gateway-that-refuses.md): it always had the fewest requests under way.
- [Behind HAProxy, a gateway's death made clients pay twice](haproxy-refuses-a-paid-stream.md)
- [nginx sent a second request at a guest's word](nginx-obeyed-a-guests-redirect.md)
- [A relay frame could abort a gateway](a-relay-frame-too-long.md): one turn of the loop had more than 64 MiB to send.
- [TLS held memory that nothing counted](tls-that-nothing-counted.md): answers that piled up, and hellos that claimed to be huge.
- [A move that never came stopped its guest](a-move-that-never-came.md): only a new epoch ended the wait for one.
- [A hop's allowance ran ahead without bound](a-hop-ran-ahead.md): replies piled up, and one guest's flood dated another's requests.
- [A planned move refused uploads](a-move-refused-uploads.md): the new owner charged all that had waited at once.
- [A frame's date could have reversed bounds](reversed-bounds-of-a-frames-date.md): two readings of the clock, in either order.

## Tokens

- [A restored guest's secret reached no gateway](a-restored-guests-secret-reached-no-gateway.md): [mended for good later](../tokens-live-as-long-as-their-replies.md).
- [A restored guest's secret reached no controller](a-restored-guests-secret-reached-no-controller.md): [mended for good later](../tokens-live-as-long-as-their-replies.md).
- [An old restored guest forgot a token that a request had shown](an-old-restored-guest-forgot-a-shown-token.md): [mended for good later](../tokens-live-as-long-as-their-replies.md).
- [A token that had replies was pushed out](a-token-with-replies-was-pushed-out.md): [mended for good later](../tokens-live-as-long-as-their-replies.md).
- [Four ways to forget a callers' token](known-tokens.md): [mended for good later](../tokens-live-as-long-as-their-replies.md).
- [Two stale disks outvoted the newest](two-stale-disks-outvoted-the-newest.md): [mended for good later](../tokens-live-as-long-as-their-replies.md).
- [A gateway that was cut off took a revoked token](a-stale-gateway-took-a-revoked-token.md): only the first gateway checked it.
- [Turning a callers' token on or off refused identical repeats](new-token-refuses-old-repeats.md): the credentials followed the settings.
- [A token that was turned on and then replaced refused old repeats](replaced-token-refuses-old-repeats.md): gateways now log the tokens that they check.
- [An old guest refused repeats once its token was checked](old-guest-refuses-repeats-once-its-token-is-on.md): the gateway went by its settings' format, and the replicas by its log's.
- [A reply of format 2 was shut out by the check](a-reply-of-format-2-was-shut-out-by-the-check.md): the gateway now makes the old fingerprint. Two cases are left.
- [The first spelling of a token shut out old repeats](first-spelling-of-a-token-shuts-out-old-repeats.md): `bearer` took the place of `Bearer`.
- [A new gateway logged its tokens too late](a-new-gateway-logs-its-tokens-too-late.md): behind the repeats that needed them.
- [A token that no replica had taken refused old repeats](unlogged-token-refuses-old-repeats.md): a backup now holds those that wait, and etcd those that no gateway saw.
- [A gateway refused repeats while it recovered a rebuilt guest](recovering-gateway-refuses-checked-repeats.md): only the log knew of the format.
- [Repeating a failed overlap ended the token that was in use](repeated-overlap-ends-the-token.md)
- [A rotation ended scheduled backups](rotation-ends-scheduled-backups.md)
- [A rolling upgrade ended scheduled backups](a-rolling-upgrade-ended-scheduled-backups.md): its steps left out the machines that make them.
- [A rising format refuses a few requests that are being passed on](a-rising-format-refuses-passed-requests.md): a cost of another mend.
- [Two gaps in the mend of the callers' token](checked-tokens-were-forgotten.md): a backup, and a gateway that is behind.

## Controllers and standbys

- [A crowd of deployments deposed the leader](a-crowd-of-deployments-deposed-the-leader.md): their modules filled its network queue.
- [A dead host left an input's timing to two replicas](a-dead-host-left-timing-to-two.md).
- [`forget` and `stop` deleted what nobody had given up](only-a-stop-deletes.md).
- [A gateway whose path had been mended stayed empty](a-mended-gateway-stayed-empty.md): nothing took the rebalancer's mark away.
- [A hot standby killed the gateways](a-hot-standby-killed-the-gateways.md): a learner for a seat that was none, and nodes that believed every record.
- [A record that could not be read passed for a deletion](an-unreadable-record-passed-for-a-deletion.md), and its guest did not come back.
- [A tenant's JSON stalled the leader](a-tenants-json-stalled-the-leader.md): what a caller can make an admin port read, parse and print.
- [A storm left guests paused](a-storm-left-guests-paused.md): a seat for which inputs wait is always replaced, and one tenant makes no storm.
- [A standby stranded a guest](a-standby-stranded-a-guest.md): the one host that could take a seat was the one that no search looked at.
- [A tenant grew etcd](a-tenant-grew-etcd.md): a flag that the tests had and the manual lacked, and what a full etcd said.
- [A diverged seat ignored the standby](a-diverged-seat-ignored-the-standby.md): a copy of 1 GiB, beside a replica that was ready.
- [A standby was spent on a healthy seat](a-standby-was-spent-on-a-healthy-seat.md): a ready learner goes to the seat that is slow now.
- [A paused host's seats were replaced too late](a-paused-hosts-seats-were-replaced-late.md): an idle seat has no lag, and a learner kept the next ones waiting.
- [A busy guest had seconds to replay, and no standby](a-busy-guest-had-no-standby.md): only its size counted.
- [Standbys shut out new guests](standbys-shut-out-new-guests.md): room that no quota had counted.
- [A refused deployment deleted its namesake](a-refused-deployment-deleted-its-namesake.md), which had failed to start, even if it was protected.
- [A deployment was refused for room that it need not have taken](refused-for-room-that-it-need-not-take.md): only one set of hosts was tried.
- [An old etcd forgot an upgrade that was under way](old-etcd-forgets-an-open-upgrade.md): the hosts took settings without its order, and deleted its module.
- [An upgrade succeeded without its token](upgrade-succeeds-without-its-token.md): an order that came back from the hosts was given the old etcd's token.
- [A rebuild preferred an abandoned guest of the same name](rebuild-prefers-an-abandoned-namesake.md): it went by ids, and by the disks that answered.
- [A deployment deleted inputs that had their 202](deploy-deletes-saved-requests.md): they had come while a guest was starting that then failed.
- [A rebuild made upgrades refuse](rebuild-makes-upgrades-refuse.md): it lost the count of those that were undone.
- [A controller's memory suspended a rebuilt guest](rebuilt-guest-is-suspended-by-a-controllers-memory.md): it knew of a forced recovery that no disk had heard of.
- [A follower's memory suspended a rebuilt guest](a-followers-memory-suspends-a-rebuilt-guest.md): the rebuild heeded only the leader's.
- [Two gaps around upgrades](two-gaps-around-an-open-upgrade.md): a token that could not be revoked, and an old etcd that went unnoticed.
- [The name of a stopped guest with one replica was never held](stopped-single-guest-confirms-payments.md)

## Slips and speed

- [Failures of gateways suspended an honest guest](gateway-failures-suspended-a-guest.md): each change of gateway was charged as two slips.
- [A slip that nobody had logged was forgiven](a-slip-that-nobody-had-logged.md): a new gateway went by the log alone.
- [A lost machine left a guest that makes calls without a reply for 2.5 s](lost-machine-pauses-a-calling-guest.md): each call waited out the pause's rung.
- [A gateway that was lost on a high rung cost that rung too](a-lost-gateway-cost-a-rung.md): the new gateway made every reply wait the rung out again.
- [A key came through one host, behind large bodies](a-key-behind-large-bodies.md): a slower clock made no entry quicker to log.
- [A neighbour could cut a guest's speed](a-neighbour-cut-a-guests-speed.md): overruns were timed by the wall clock, and any two hosts' would do.
- [One slow host stalled a guest that changed gateway](a-slow-host-stalled-a-moving-guest.md): a new gateway could not tell a slow seat from one that is down.
- [A throttle stopped growing](a-throttle-that-stopped-growing.md): a deep cut of a quiet guest could be for good.
- [A queue that was draining was taken for an overload](a-draining-queue-was-refused.md): each sample was compared only with the last.
- [A reply could beat its deadline](a-reply-before-its-deadline.md): a frame that HTTP/2 ignores made every later request look merged.
- [A branch that carries 256 values cost one instruction](a-wide-branch-outruns-its-clock.md): moved values are now counted.

## Tests that were wrong

- [51 replies that were counted as wrong](fifty-one-replies-counted-as-wrong.md): the generator took a right 408 or 410 for a wrong answer.
- [Four of the simulator's own checks failed a few seeds](simulator-checks-that-were-wrong.md)
- [The simulator spoiled two disks of one guest](rot-older-than-its-guest.md): it did not count rot from before a deployment. And a story overlooked the reserve.
- [A sweep of every story with large guests](a-sweep-with-large-guests.md): one more wrong check, two new stories, and where each suspicion of the audit ended.
- [Five checks that had been eased, and a test that failed on busy cores](five-checks-made-strict-again.md)
- [A fresh key got 400 after a drifting sleep](a-key-after-a-drifting-sleep.md): the hosts' votes were from before it. Such a key is now to be sent again.
- [Two tests of Go servers failed on busy cores](a-burst-of-crashes-was-shed.md): their bursts were rightly shed.
- [A review of every line that the tests had lost](a-review-of-what-the-tests-lost.md)
- [The older unit tests never met format 4](old-tests-in-the-newest-format.md): they now run in it too, which showed that a rehearsal mounted the files.
- [A last sweep of the simulator](a-last-sweep.md): one seed in 100,000 fails, for a drain that it never undid.
- [Two long checks on an idle machine](two-long-checks-on-an-idle-machine.md): no wrong answer, and four bounds on time broken.
- [Two tests of real processes failed now and then](two-cluster-tests-that-failed-now-and-then.md)
- [A test named the winner of a race](a-test-named-the-winner-of-a-race.md): a seat that diverges can be back before its standby is seated.
- [A test saved a crash that was half undone](a-snapshot-of-a-half-undone-crash.md)
- [Two seeds in 200,000](two-seeds-in-two-hundred-thousand.md): a clock that went back, and an audit that miscounted.

## Bugs of 0.3.0, and of the way to 0.4.0

- [A failed timer still charged](a-failed-timer-still-charged.md)
- [A feed missed a swap of two old files](a-feed-misses-a-swap-of-two-old-files.md)
- [A lasting storm kept two seats in one zone](a-lasting-storm-kept-two-seats-in-one-zone.md)
- [A lost site undid a confirmed upgrade, and brought a replaced secret back](a-lost-site-undid-a-confirmed-upgrade.md)
- [In format 5, a second restore dropped the wait for consent](a-second-restore-dropped-the-wait-for-consent.md)
- [An archiver on a copy of a peer's folder waited for itself](an-archiver-on-a-peers-folder-awaited-itself.md)
- [The archive continued a guest that had moved away](archive-continues-a-guest-that-moved-away.md)
- [An awaited reply kept the headers of the pending body](awaited-reply-keeps-the-pending-bodys-headers.md)
- [A backup to a pipe or a link went elsewhere](backup-to-a-pipe-goes-elsewhere.md)
- [A cut-off gateway said 401 to the right token](cut-off-gateway-said-401.md)
- [A restore of any file deleted a guest amid its forced recovery](file-restore-deletes-a-salvaged-guest.md)
- [A final backup lacked a confirmed upgrade](final-backup-lacks-a-confirmed-upgrade.md)
- [Garbage crashed a sound JavaScript guest](garbage-crashed-a-sound-javascript-guest.md)
- [HAProxy said 400 for a payment that was made](haproxy-said-400-after-a-payment.md)
- [Hiccups kept two seats in one zone](hiccups-keep-two-seats-in-one-zone.md)
- [A host's hiccup refused a deployment](hosts-hiccup-refuses-a-deployment.md)
- [A call was repeated after its receiver had forgotten the key](late-repeats-paid-twice.md)
- [The stop of a long-lived guest was forgotten as it was recorded](long-lived-guests-stop-is-never-recorded.md)
- [The new command could not upgrade a guest under a leader of 0.3.0](new-command-cannot-upgrade-on-the-last-release.md)
- [One pause slowed a guest with a timed job for good](one-pause-slows-a-guest-with-a-timed-job.md)
- [Two runs of `backup --all` deleted each other's files](overlapping-backups-delete-each-other.md)
- [A webhook's own id spoilt its signature](own-webhook-id-spoilt-the-signature.md)
- [A planned move beside slow hosts lost replies](planned-move-beside-slow-hosts-loses-replies.md)
- [A redirect after a payment led to 422](redirect-after-a-payment-got-422.md)
- [A restore of a service gave the guest that had the name before](restore-of-a-service-gives-its-predecessor.md)
- [After a roll back, the archive gave the older of two namesakes](roll-back-makes-a-restore-take-the-older-namesake.md)
- [A shard's redirect led to no host](shards-redirect-led-to-no-host.md)
- [A sibling's review looked like its refusal](siblings-review-looked-like-a-refusal.md)
- [An archiver's slow clock made `restore --until` give a later state](slow-archivers-clock-defeats-until.md)
- [SQLite had no random source](sqlite-had-no-random-source.md)
- [The manual turned SQLite's locks off](the-manual-turned-sqlites-locks-off.md)
- [Two rotations at once left nodes unable to start](two-rotations-leave-nodes-unable-to-start.md)
- [A used final backup was continued after a second move](used-file-is-continued-after-a-second-move.md)
- [A busy guest was refused before its archivers' 10 s were over](a-busy-guest-was-refused-before-ten-seconds.md)
- [A minute of stalls left a wait of half an hour](a-minute-of-stalls-left-a-wait-of-half-an-hour.md)
- [A short stall jammed every gateway](a-short-stall-jammed-every-gateway.md)
- [A record that waited to be committed was written again](a-waiting-record-was-written-again.md)
- [An archiver that was away kept stopped guests for ever](absent-archiver-keeps-stopped-guests.md)
- [An etcd of format 5 overrode packed stops](an-etcd-of-format-5-overrode-packed-stops.md)
- [A forgotten stop restored another tenant's namesake](a-forgotten-stop-restored-another-tenants-namesake.md)
- [An aged etcd let no controller start](aged-etcd-lets-no-controller-start.md)
- [Churn filled the register, and slowed every start and election](churn-fills-the-register.md)
- [Late entries filled a gap in a held span](late-entries-filled-a-gap-in-a-held-span.md)
- [Late outputs keep requests waiting for a call](late-outputs-keep-requests-waiting-for-a-call.md)
- [Slow archivers let a guest serve all or nothing](slow-archivers-all-or-nothing.md)
- [Stopped guests stalled the archivers](stopped-guests-stall-the-archivers.md)
- [A restarted archiver was shown as refilled](restarted-archiver-shown-as-refilled.md)
- [Any reader kept an archiver from deleting anything](stops-keep-an-archiver-from-deleting.md)
- [To read one guest's log gave every guest a file](stops-leave-the-s3-copy-ever-further-behind.md)
- [A request that replicas had refused ran after a restore](a-refused-request-ran-after-a-restore.md)
- [An archiver took a bundle that it could not read for none](an-unread-bundle-was-taken-for-none.md)
- [A call that an overloaded guest skipped was not repeated](a-skipped-call-was-not-repeated.md)
- [A gateway looked through all that it had passed on](a-gateway-looked-through-all-that-it-had-passed-on.md)
- [A huge key hung the controller](a-huge-key-hung-the-controller.md)
- [A killed rotation left a key without its certificate](a-killed-rotation-left-a-key-without-its-certificate.md)
- [A merchant's answer stalled the gateway](a-merchants-answer-stalled-the-gateway.md)
- [A new cluster overwrote the lost site's register](a-new-cluster-overwrote-the-lost-sites-register.md)
- [A new site revived a replaced secret](a-new-site-revived-a-replaced-secret.md)
- [A stream that HAProxy refused was charged again](a-refused-stream-was-charged-again.md)
- [A renamed set stopped all its guests](a-renamed-set-stopped-its-guests.md)
- [A sibling's redirect led to no host](a-siblings-redirect-led-to-no-host.md)
- [A tenant's status took the leader's loop](a-tenants-status-took-the-leaders-loop.md)
- [A call with an empty declared key was charged twice](an-empty-declared-key-was-charged-twice.md)
- [Costly handshakes failed a neighbour's calls](costly-handshakes-failed-a-neighbours-calls.md)
- [Held calls stalled the gateway](held-calls-stalled-the-gateway.md)
- [Long settings wedged every leader](long-settings-wedged-every-leader.md)
- [Many origins slowed the gateway](many-origins-slowed-the-gateway.md)
- [Refused origins deposed the leader](refused-origins-deposed-the-leader.md)
- [A failed deployment dropped a shard's answer](a-failed-deployment-dropped-a-shards-answer.md)
- [A failed restore to an earlier time started a stopped guest](a-failed-until-started-a-stopped-guest.md)
- [A brief twin silenced a host for good](brief-twin-silences-a-host-for-good.md)
- [An etcd learner kept a node from starting](etcd-learner-keeps-a-node-from-starting.md)
- [A Forwarded header in capitals passed the filter](forwarded-in-capitals-passed-the-filter.md)
- [A frozen seat held up a backup](frozen-seat-holds-up-a-backup.md)
- [A Go call silently dropped its Host](go-call-silently-drops-its-host.md)
- [A Go client's download killed its payments](go-clients-download-kills-its-payments.md)
- [A Go package started in the wrong zone](go-package-starts-in-the-wrong-zone.md)
- [A Go client's timeouts broke its shared HTTP/2 connection](go-timeouts-broke-a-shared-connection.md)
- [A hung disk of etcd hid a revocation](hung-etcd-disk-hides-a-revocation.md)
- [JavaScript's functions all read alike](javascript-functions-all-read-alike.md)
- [JavaScript lacked zones that Node has](javascript-lacks-zones-that-node-has.md)
- [JavaScript sent two Cookie headers](javascript-sends-two-cookie-headers.md)
- [JavaScript sorted ties otherwise than Node](javascript-sorts-ties-otherwise.md)
- [A stored call's result stayed compressed in JavaScript](javascript-stored-result-stayed-compressed.md)
- [The manifest overruled the command line](manifest-overrules-the-command-line.md)
- [One object in cold storage blocked every restore](one-object-in-cold-storage-blocks-every-restore.md)
- [One tenant's restores took the archivers](one-tenants-restores-took-the-archivers.md)
- [The package did not depend on ca-certificates](package-lacked-ca-certificates.md)
- [The proxy was given only the first address](proxy-is-given-only-the-first-address.md)
- [A renamed crate upgraded to old code](renamed-crate-upgrades-to-old-code.md)
- [A renamed guest's stolen token came back](renamed-guests-stolen-token-comes-back.md)
- [A roll undid the operator's drain](roll-undoes-the-operators-drain.md)
- [A roll waited for an old archiver for ever](roll-waited-for-an-old-archiver.md)
- [SIGHUP killed a gateway with no handover](sighup-killed-a-gateway.md)
- [A silent name server prolonged a failover](silent-name-server-prolongs-a-failover.md)
- [A slow link never got a backup](slow-link-never-gets-a-backup.md)
- [A stopping gateway dropped a request that had begun](stopping-gateway-drops-a-request-that-has-begun.md)
- [A stray byte failed the next GET](stray-byte-fails-the-next-get.md)
- [The templates booked a pending payment as approved](template-booked-a-pending-payment-as-approved.md)
- [An unfinished rotation kept a revoked key](unfinished-rotation-keeps-a-revoked-key.md)
- [`up` after an interrupted `down` left no gateway](up-after-an-interrupted-down-leaves-no-gateway.md)
- [An upgrade ended an overlap of callers' tokens](upgrade-ends-a-callers-overlap.md)
- [A withdrawn token paid at a gateway that was cut off](withdrawn-token-pays-at-a-cut-off-gateway.md)
- [A failed deployment of shards drops a call that a shard has answered](a-failed-deployment-of-shards-drops-a-call.md)
- [Under an old etcd, the repeat of a payment got 404 or 401](an-old-etcd-says-404-to-a-paid-repeat.md)
- [An etcd of format 5 revived a guest whose stop was forgotten](an-etcd-of-format-5-revives-a-forgotten-stop.md)
- [C without the header ignored TZ](c-without-the-header-ignores-tz.md)
- [Nested JSON crashed a Go guest](nested-json-crashed-a-go-guest.md)
- [A restored namesake took a sibling's repeat](restored-namesake-took-a-repeat.md)
- [A restored shard took a token that its service had withdrawn](restored-shard-takes-a-withdrawn-token.md)
- [A later copy of the register was overwritten](a-later-copy-of-the-register-was-overwritten.md)
- [An archiver's early replacement blocked stops](an-early-replacement-blocked-stops.md)
- [A lost site's folders of the last release were never read](folders-of-the-last-release-were-never-read.md)
- [Two merged registers hid each other's packed withdrawals](merged-registers-hid-packed-withdrawals.md)
- [A failed restore to an earlier time promised too much](a-failed-until-promised-too-much.md)

## Bugs of 7e8ce1c3

These include bugs that their mends caused. [The known issues](../../docs/known-issues.md) say what is left of each.

- [A 202 hid a refused key](a-202-hid-a-refused-key.md)
- [A broken host could exhaust other nodes' memory](a-broken-host-exhausted-other-nodes.md)
- [A deployment took a name that only hosts knew](a-deployment-took-a-name-that-only-hosts-knew.md)
- [A forgery that no client could see](a-forgery-that-no-client-could-see.md)
- [A former host foresaw a guest's random bytes](a-former-host-foresaw-random-bytes.md)
- [A sound fourth seat was retired after a slow request](a-fourth-seat-was-retired-after-a-slow-request.md)
- [A key lets an upgrade empty a ledger](a-key-lets-an-upgrade-empty-a-ledger.md)
- [A move forgot those who awaited the archive](a-move-forgot-those-who-awaited-the-archive.md)
- [A rebuild did not wait for its witnesses](a-rebuild-did-not-wait-for-its-witnesses.md)
- [A recovery waited 30 s for a seat that another gateway could reach](a-recovery-waited-for-an-unreachable-seat.md)
- [A skip of the clock makes a server's crash final](a-skip-makes-a-crash-final.md)
- [Clients were told of a review during a stop](a-stop-was-called-a-review.md)
- [A storm of connections shut other clients out](a-storm-of-connections-shut-others-out.md)
- [A ticket for one file opened all](a-ticket-for-one-file-opened-all.md)
- [A guest's 500 is replayed to every attempt of a webhook](a-webhooks-500-is-replayed.md)
- [Acquirer approves on a redirect](acquirer-approves-on-a-redirect.md)
- [An order waited for a dead leader](an-order-waited-for-a-dead-leader.md)
- [An unknown version of HTTP got 400](an-unknown-http-version-got-400.md)
- [An answered webhook was sent again](answered-webhook-is-sent-again.md)
- [archive-restore-regains-a-withdrawn-origin](archive-restore-regains-a-withdrawn-origin.md)
- [With `--archive all`, saved requests got 504 and no 202](archived-guest-withholds-its-202s.md)
- [An outage of archivers widens the loss of a site](archivers-outage-widens-a-sites-loss.md)
- [Async timer pays again and again](async-timer-pays-again-and-again.md)
- [Uploads behind a balancer got 429 at once](balanced-uploads-get-429-at-once.md)
- [A bank that asked late got no certificate](bank-that-asks-late-gets-no-certificate.md)
- [`tercet bench` kept its own storm of retries going](bench-keeps-its-own-storm-going.md)
- [A broken link left an archive's rot unmended](broken-link-leaves-an-archives-rot-unmended.md)
- [Many open calls stalled a failover or a move](bulk-calls-prolong-a-failover.md)
- [A burst of calls garbled approvals](burst-of-calls-garbles-approvals.md)
- [A burst of dear requests shut a guest](burst-of-dear-requests-shuts-a-guest.md)
- [A burst of results killed an old program](burst-of-results-kills-an-old-program.md)
- [A call carried another Host header](call-carries-another-host-header.md)
- [Calls had no User-Agent](calls-have-no-user-agent.md)
- [`tercet calls` printed a secret](calls-prints-a-secret.md)
- [A chunked upload got 408 in a line of 2.5 s](chunked-upload-gets-408-in-a-short-line.md)
- [A continuation halted on one bad request](continuation-halts-on-one-bad-request.md)
- [`--continue` took any backup of format 3](continue-takes-an-old-releases-hourly-backup.md)
- [`--continue` took one file twice](continue-takes-one-file-twice.md)
- [A continued fork was released amid a job](continued-fork-is-released-amid-a-job.md)
- [A continued guest charged a cancelled order](continued-guest-charges-a-cancelled-order.md)
- [A ledger that was being copied outgrew its supplier's disk](copied-ledger-fills-its-supplier.md)
- [A crashed import exhausted the hosts' memory](crashed-import-exhausts-the-hosts.md)
- [A damaged module doomed later guests](damaged-module-dooms-later-guests.md)
- [A dead host's report keeps a discarded original](dead-host-keeps-a-discarded-original.md): gone with setting aside.
- [Dead merchants' names failed the bank's calls](dead-merchants-names-fail-the-banks-calls.md)
- [The bound on the queue behind dear requests refused and reordered cheap ones](dear-queue-refuses-and-reorders.md)
- [Debugging sections stretched a failover](debug-sections-stretch-a-failover.md)
- [A deployment before a rebuild took a lost name](deploy-before-a-rebuild-takes-a-lost-name.md)
- [A download held up charges](download-holds-up-charges.md)
- [Drain calls the last copies no replicas](drain-calls-the-last-copies-no-replicas.md)
- [Drain misses a quarantined guests seats](drain-misses-a-quarantined-guests-seats.md)
- [A drain never ended on a starved machine](drain-never-ends-on-a-starved-machine.md)
- [An emptied archiver stranded a restore](emptied-archiver-strands-a-restore.md)
- [A store's ordinary failures blocked every restore from S3](empty-page-of-s3-blocks-the-copy-and-the-restore.md)
- [The end of an overlap split the replicas](end-of-overlap-splits-the-replicas.md)
- [Example ledger holds money for ever](example-ledger-holds-money-for-ever.md)
- [A failed command shut a tenant out](failed-token-command-shuts-a-tenant-out.md)
- [One timer or webhook blocked all others in a full store](failing-timer-blocks-the-purge.md)
- [A fast client's repeat charged again after a restore](fast-clients-repeat-charges-after-a-restore.md)
- [Fetched receipts overran the store's reserve](fetched-receipts-overrun-the-reserve.md)
- [A few slow requests slowed a guest for an hour](few-reports-slow-a-guest-for-an-hour.md)
- [A first token refused a passed-on caller](first-token-refuses-a-passed-on-caller.md)
- [A damaged journal passed for a shorter one](flipped-bit-in-the-archive-charges-twice.md)
- [A forced recovery dropped inputs that the gateway had (K2, K3)](forced-recovery-drops-inputs-that-a-gateway-has.md)
- [A forced upgrade loses the calls of the new program's start](forced-rollback-loses-the-starts-calls.md)
- [A fork never started after two leaders had failed](fork-never-starts-after-two-leaders-fail.md)
- [Four replicas lose payments with a zone](four-replicas-lose-payments-with-a-zone.md)
- [A result with nothing to book opens the store's reserve](fraud-check-opens-the-stores-reserve.md)
- [A full store refused the calls that would have emptied it](full-store-cannot-send-what-would-empty-it.md): still open.
- [A nearly full store charged cards and did not book them](full-store-charges-and-does-not-book.md)
- [A full store went on charging cards that it could not book](full-store-charges-without-end.md)
- [Nearly full archivers stranded a planned move](fullish-archivers-strand-a-planned-move.md)
- [Gaps in what an upgrade, or a full guest's restart, sees](gaps-in-what-an-upgrade-sees.md)
- [A gateway showed a certificate that was not yet valid](gateway-shows-a-certificate-out-of-date.md)
- [Giving an old program timers lost a refund](giving-an-old-program-timers.md)
- [Go charges inside a transaction](go-charges-inside-a-transaction.md)
- [Go flushes a reply inside a transaction](go-flushes-a-reply-inside-a-transaction.md)
- [Go garbage fails every request](go-garbage-fails-every-request.md)
- [Go ignored TZ](go-ignores-its-time-zone.md)
- [Go's `io.ReadAll` runs out of memory on the largest body](go-read-all-runs-out-of-memory.md)
- [Eight greedy requests drop other clients' accepted work](greedy-requests-drop-a-waiting-capture.md)
- [Greedy requests dropped open payments](greedy-requests-drop-open-payments.md)
- [guest-is-unarchived-while-one-archiver-is-lost](guest-is-unarchived-while-one-archiver-is-lost.md)
- [A hanging merchant failed a bank's answers](hanging-merchant-fails-a-banks-answers.md)
- [A held call charged a cancelled order](held-call-charges-a-cancelled-order.md)
- [Held strangers reach a guarded program](held-strangers-reach-a-guarded-program.md)
- [History misses files and answers](history-misses-files-and-answers.md)
- [Hono redirected to the guest's name](hono-redirects-to-no-host.md)
- [An inherited upgrade with a token shut callers out](inherited-token-upgrade-shuts-callers-out.md)
- [Javascript 500 keeps a payment](javascript-500-keeps-a-payment.md)
- [JavaScript silently differed from Node](javascript-differs-from-node.md)
- [JavaScript garbled a timer's name](javascript-garbles-a-timers-name.md)
- [A JavaScript scan skipped a key that was written just ahead of it](javascript-scan-skips-a-key-ahead.md)
- [The task of a JavaScript timer cannot call](javascript-timers-task-cannot-call.md)
- [One trouble of two hosts was charged many times](ladder-strands-a-guest.md)
- [A large ledger never regained its fourth replica](large-ledger-never-regains-its-fourth-replica.md)
- [A large result gave clients each other's replies](large-result-gives-clients-each-others-replies.md)
- [The last gateway abandoned a call that left during its drain](last-gateway-sends-a-call-in-its-drain.md)
- [The last gateway left calls behind](last-gateway-sends-calls-that-it-abandons.md)
- [An archiver took its own copy in S3 for another's](late-put-stops-the-s3-copy.md)
- [A late successor dropped open orders](late-successor-drops-open-orders.md)
- [leaders-death-amid-replace-leaves-no-guest](leaders-death-amid-replace-leaves-no-guest.md)
- [A learner asked the frozen host for its module](learner-asks-the-frozen-host-first.md)
- [A listening server lost a call's result](listening-server-loses-a-calls-result.md)
- [Log file lets an upgrade empty a ledger](log-file-lets-an-upgrade-empty-a-ledger.md)
- [A long host name failed a neighbour's payment](long-host-name-fails-a-neighbours-payment.md)
- [A long queue made a guest unrestorable](long-queue-makes-a-guest-unrestorable.md)
- [A lost archiver held an original for ever](lost-archiver-holds-an-original-for-ever.md)
- [One webhook stopped a guest's clock while the archive was away](lost-archiver-stops-a-guests-clock.md)
- [lost-archiver-strands-a-restore](lost-archiver-strands-a-restore.md)
- [A lower key limit crashed every host](lower-key-limit-crashes-every-host.md)
- [A lower limit on calls spoiled the archive](lower-open-calls-spoils-the-archive.md)
- [A lowered quota spoiled the archive](lowered-quota-spoils-the-archive.md)
- [A lowered quota refused a replacement](lowered-quota-strands-a-tenants-move.md)
- [`tercet machine` killed a gateway with an open payment](machine-kills-a-gateway-with-an-open-payment.md)
- [Many moves wedged the leader](many-moves-wedge-the-leader.md)
- [Many secrets made a guest unrestorable](many-secrets-make-a-guest-unrestorable.md)
- [One missing file stalled the whole copy in S3](missing-file-stalls-the-whole-s3-copy.md)
- [Misspelt decision charges twice](misspelt-decision-charges-twice.md)
- [Misspelt member opens a guest](misspelt-member-opens-a-guest.md)
- [Mistakes that the API accepted](mistakes-that-the-api-accepted.md)
- [A move lost an origin that a former namesake had given up](move-drops-an-origin-of-a-former-namesake.md)
- [A move let two seats decide for longer](move-lets-two-seats-decide-for-longer.md)
- [Move throws away the last copy](move-throws-away-the-last-copy.md)
- [A move turned a sibling's 503 into a timeout](move-turns-a-passed-on-503-into-a-timeout.md)
- [A move turned a sibling's decline into a timeout](move-turns-a-siblings-decline-into-unknown.md)
- [A move amid an upgrade let the former token in](moved-token-upgrade-lets-the-former-token-in.md)
- [A new guest pushed out the backups of a tenant's stopped one](namesake-deletes-a-tenants-backups.md)
- [A guest that was deployed just after a rebuild was stopped with no archive](new-guest-after-a-rebuild-is-stopped-unarchived.md)
- [A new leader's calendar had a namesake restored](new-leaders-calendar-restores-a-namesake.md)
- [A new namesake took a sibling's call again](new-namesake-takes-a-siblings-call-again.md)
- [Nodes of a machine share one user](nodes-of-a-machine-share-one-user.md)
- [An old folder overwrote its copy in S3](old-archiver-overwrites-its-s3-copy.md)
- [An old etcd emptied a newer guest's archive](old-etcd-empties-a-newer-guests-archive.md)
- [A stopped guest served again](old-etcd-revives-a-stopped-guest.md)
- [An old or lost etcd let a revoked tenant or node back in](old-etcd-revives-a-tenants-withdrawn-token.md)
- [An old gateway took its guests back](old-gateway-took-its-guests-back.md)
- [A recorded restore struck long after](old-leader-leaves-a-restore-to-strike-later.md)
- [Old program keeps a replaced secret](old-program-keeps-a-replaced-secret.md)
- [Old rust program eats new timers](old-rust-program-eats-new-timers.md)
- [One burst of uploads blocked all for good](one-burst-of-uploads-blocks-all-for-good.md)
- [One client could fill a guest's room for keys](one-client-filled-the-room-for-keys.md)
- [One slow request had hundreds of cheap ones refused](one-report-refuses-cheap-requests.md)
- [One upload got payments refused](one-upload-gets-payments-refused.md)
- [Six gaps in the first record of withdrawals](open-namesake-opens-a-restored-ledger.md)
- [Overdue timers fired in the order of their names](overdue-timers-fire-out-of-order.md)
- [An overlap charges and does not book](overlap-charges-and-does-not-book.md)
- [An overlap drops work after four calls in all](overlap-drops-all-but-four-captures.md)
- [An overlap gets round a lock, and runs a job twice](overlap-gets-round-a-lock.md)
- [An overlap kept an old job running](overlap-keeps-an-old-job-running.md)
- [An overlap takes the timer that requests await](overlap-takes-the-timer-that-requests-await.md)
- [An overlap goes ahead where it is unsafe](overlap-takes-what-the-old-program-needs.md)
- [Overlap waits for a long report](overlap-waits-for-a-long-report.md)
- [On overloaded hosts, admitted requests wait for seconds](overload-makes-all-wait.md)
- [A restore counted its quorum among other archivers than the gateway had](oversize-set-restores-without-its-charges.md)
- [A partner's 429 freed a charged key](partners-429-frees-a-charged-key.md)
- [A passed-on flood got its neighbour refused](passed-on-flood-refuses-its-neighbour.md)
- [Pause crashes a scan](pause-crashes-a-scan.md)
- [A pause timed out calls that were answered](pause-times-out-answered-calls.md)
- [Pauses that are still too long](pauses-that-are-still-too-long.md)
- [A planned move failed the requests at a slow bank](planned-move-fails-requests-at-a-slow-bank.md)
- [A planned move lost approvals](planned-move-loses-approvals.md)
- [Queued strangers reach a guarded program](queued-strangers-reach-a-guarded-program.md)
- [A raised quota made a ledger unmountable](raised-quota-makes-a-ledger-unmountable.md)
- [The real key attack met the wait for long work](real-key-attack-met-the-wait-for-long-work.md)
- [A rebuild called a ledger that was set aside "probably stopped"](rebuild-calls-a-set-aside-ledger-stopped.md)
- [A rebuild freed a held name](rebuild-frees-a-held-name.md)
- [A stale ledger served, though an archiver knew better](rebuild-takes-two-stale-replicas-for-current.md)
- [A forgotten host that returns empty counts for a ledger that is set aside](rebuilt-host-counts-for-a-set-aside-ledger.md)
- [A receipt that was fetched beside a look-up was not booked](receipt-beside-a-look-up-is-not-booked.md)
- [Recipe books two orders as one](recipe-books-two-orders-as-one.md)
- [A redirect to unescaped UTF-8 was garbled](redirect-garbles-an-accent.md)
- [Four holes in the refill of stopped guests](refill-overwrites-a-sound-history.md)
- [A rebuild that refused all guests blocked every restore](refused-rebuild-blocks-every-restore.md)
- [refused-restore-halts-a-quarantined-guest](refused-restore-halts-a-quarantined-guest.md)
- [refused-restore-halts-a-rebuilt-guest](refused-restore-halts-a-rebuilt-guest.md)
- [A refused stop threw away the last copy](refused-stop-throws-away-the-last-copy.md)
- [A released fork paid a job's later steps again](released-fork-pays-a-jobs-later-steps-again.md)
- [An archiver's mark in etcd could fall](remounted-archivers-disk-passes-the-mark.md)
- [Removed overlap stays and charges twice](removed-overlap-stays-and-charges-twice.md)
- [A repeated roll left a machine drained](repeated-roll-leaves-a-machine-drained.md)
- [replace-deletes-a-guest-it-cannot-start](replace-deletes-a-guest-it-cannot-start.md)
- [replace-deletes-payments-of-absent-hosts](replace-deletes-payments-of-absent-hosts.md)
- [A restart reordered answered requests](restart-reorders-answered-requests.md)
- [Hosts that had restarted delayed a later failover](restarted-hosts-delay-a-later-failover.md)
- [A resting gateway neither served nor refused](resting-gateway-neither-serves-nor-refuses.md)
- [A restore amid an overlap booked no charge](restore-amid-overlap-books-no-charge.md)
- [A restore fired timers early](restore-fires-timers-early.md)
- [A restore held up a neighbour's replacement](restore-holds-up-a-neighbours-replacement.md)
- [A restore took an older guest of the name](restore-takes-an-older-namesake.md)
- [A restored guest repeated its random keys](restored-guest-repeats-its-random-keys.md)
- [A restored guest's standby fetched four copies](restored-standby-fetches-four-copies.md)
- [A restored state lingered on a host, in the clear](restored-state-lingers-in-the-clear.md)
- [A result stopped a guest's outputs while a replica was down](result-stops-outputs-with-a-replica-down.md)
- [A result waited for more room than was kept for it](result-waits-for-room-it-does-not-need.md)
- [A returning controller deposed healthy gateways](returning-controller-deposes-healthy-gateways.md)
- [Revocations that passed no guard](revocations-that-passed-no-guard.md)
- [Revoke destroys a guest](revoke-destroys-a-guest.md)
- [`revoke` gave up the only archiver that had a guest](revoke-gives-up-the-only-refilled-archiver.md)
- [A revoked token outlived an overlap](revoked-token-outlives-an-overlap.md)
- [A rewritten ledger stopped all its hosts](rewritten-ledger-stops-all-its-hosts.md)
- [Roll charges open orders twice](roll-charges-open-orders-twice.md)
- [Roll restarts the only new gateway](roll-restarts-the-only-new-gateway.md)
- [Emptied disks or rot, in turn, lost a stopped guest](roll-wipes-a-stopped-guests-archive.md)
- [A rotation shut out every client](rotation-shuts-out-every-client.md)
- [Rust scan undoes its own writes](rust-scan-undoes-its-own-writes.md)
- [Rust's timers got every upgrade refused](rust-timers-get-every-upgrade-refused.md)
- [A restore from S3 brought a stopped guest back](s3-revives-a-stopped-guest-with-an-old-ledger.md)
- [Seats in one zone confirmed inputs](seats-in-one-zone-confirmed-inputs.md)
- [The second drain cut off open requests](second-drain-cuts-off-open-requests.md)
- [A second move lost open calls](second-move-loses-open-calls.md)
- [A site's restore went wrong after several sites](second-new-site-loses-tenants-tokens.md)
- [A ledger that was set aside kept its successor off the spare host](set-aside-ledger-blocks-its-successors-spare.md)
- [Setting under a table opens a guest](setting-under-a-table-opens-a-guest.md)
- [A sibling saw its caller's host name in its URL](sibling-gets-its-callers-url.md)
- [A sibling's reads evicted clients' replies](siblings-reads-evict-clients-replies.md)
- [A signed webhook was booked, and given up with 422](signed-webhook-is-booked-and-given-up.md)
- [A gateway that stopped dropped approvals and replies](sigterm-drops-approvals-that-nobody-has-asked-for.md)
- [A stopping gateway dropped results that it had yet to hand over](sigterm-drops-results-not-yet-handed-over.md)
- [A silent fourth seat stalled a move](silent-fourth-seat-stalls-a-move.md)
- [The leak meter did not count steps that had nothing to release](silent-steps-were-not-counted.md)
- [A site's restore dropped a call to a sibling](site-restore-drops-a-call-to-a-sibling.md)
- [A site's restore failed calls between guests](site-restore-fails-calls-between-guests.md)
- [`restore --site` left a guest out](site-restore-leaves-a-guest-out.md)
- [`restore --site` revived a stopped guest](site-restore-revives-a-stopped-guest.md)
- [The advice of `restore --site` gave an empty guest](site-restores-advice-gives-an-empty-guest.md)
- [A slow archiver had an old call sent again](slow-calendar-resends-an-old-call.md)
- [A slow download blocked a connection's payments](slow-download-blocks-a-connections-payments.md)
- [A stall of etcd spoilt a final backup](slow-etcd-spoils-a-final-backup.md)
- [A slow guest shut nginx for all](slow-guest-shuts-nginx-for-all.md)
- [One slow host holds up a restarted gateway](slow-host-holds-up-a-restarted-gateway.md)
- [A slow partner turned the clock back](slow-partner-turns-the-clock-back.md)
- [A slow upgrade gets a busy guest's requests refused](slow-upgrade-refuses-a-busy-guest.md)
- [A small guest's backup was refused](small-guests-backup-is-refused.md)
- [Spare old controller charges twice](spare-old-controller-charges-twice.md)
- [A stale report of a clean handover lost a payment](stale-clean-handover-loses-a-payment.md)
- [A starved gateway charged its guests](starved-gateway-charges-its-guests.md)
- [The status and a roll took a broken etcd for whole](status-hides-a-dead-etcd.md)
- [A gateway that stayed shut out guests without calls](staying-gateway-shuts-out-guests-without-calls.md)
- [stop-after-a-rebuild-skips-the-archive](stop-after-a-rebuild-skips-the-archive.md)
- [A second command spoilt the file of `stop --backup`](stop-backup-misses-payments.md)
- [A plain stop deleted a restored guest whose hosts had the only copy](stop-deletes-a-continuation-that-no-archiver-has.md)
- [stop-of-a-quarantined-guest-has-no-fence](stop-of-a-quarantined-guest-has-no-fence.md)
- [A stopping gateway dropped payments that it had passed on](stopping-gateway-drops-payments-it-passed-on.md)
- [A stopping gateway sent a call as it left](stopping-gateway-sends-a-call-as-it-leaves.md)
- [Requests that await a stored timer get 502](stored-timers-batch-gets-502.md)
- [A flood of 401s had another tenant's passed-on payments refused](strangers-flood-refuses-a-passed-on-guest.md)
- [A tenant was told to stop its guest](tenant-is-told-to-stop-its-guest.md)
- [One tenant's builds filled every archiver](tenants-churn-fills-the-archivers.md)
- [Tenants' holds stalled a failover](tenants-holds-stall-a-failover.md)
- [An upgrade with a token refused what it had held](token-upgrade-refuses-what-it-held.md)
- [Two old disks pass for current ones (K18)](two-old-disks-pass-for-current.md)
- [The note of a restore with no answer was ignored after a lost etcd](unanswered-note-is-ignored-after-a-lost-etcd.md)
- [An unanswered restore left no note](unanswered-restore-leaves-no-used-note.md)
- [A ledger that was set aside was forgotten by other commands](undone-replace-shares-three-hosts.md)
- [An undone restore took back a change of the callers' token](undone-restore-takes-back-a-token.md)
- [An undone upgrade killed an old program](undone-upgrade-kills-an-old-program.md)
- [An undone upgrade stranded a fourth replica (K43)](undone-upgrade-strands-a-fourth-replica.md)
- [Unmarked work is misjudged](unmarked-work-is-misjudged.md)
- [An archiver that hosts could not reach hung a restore](unreachable-archiver-hangs-a-restore.md)
- [A webhook that no gateway would send was committed](unsendable-webhook-is-committed.md)
- [A repeat with no signature got a signer's reply](unsigned-repeat-gets-a-signers-reply.md)
- [A guest that never started hid its namesake](unstarted-guest-hides-its-namesake.md)
- [A fork from before `--allow-call` charged twice](until-before-allow-call-charges-twice.md)
- [A restore brought back a withdrawn token or secret](until-brings-a-withdrawn-token-back.md)
- [`--until` went by one gateway's calendar](until-goes-to-the-wrong-moment.md)
- [`--until` took a stale archiver's end](until-takes-a-stale-archivers-end.md)
- [An unused key was perhaps carried out](unused-key-is-perhaps-carried-out.md)
- [An update of libc stopped hosts compiling](update-of-libc-stops-hosts-compiling.md)
- [Upgrade drops a captures result](upgrade-drops-a-captures-result.md)
- [An upgrade drops a function of Go's `time.AfterFunc`](upgrade-drops-a-go-after-func.md)
- [An upgrade dropped a Go call that waited its turn](upgrade-drops-a-go-call-that-waits-its-turn.md)
- [An upgrade drops unmarked work](upgrade-drops-unmarked-work.md)
- [The guide restarted a missing unit](upgrade-guide-restarts-a-missing-unit.md)
- [An upgrade still dropped a slow capture's result](upgrade-still-drops-a-slow-captures-result.md)
- [An upgraded guest took a caller with no token](upgraded-guest-takes-a-caller-with-no-token.md)
- [A password in UTF-16 locked a backup](utf16-password-locks-a-backup.md)
- [Waiting go transaction loses deposits](waiting-go-transaction-loses-deposits.md)
- [Responses that waited for room filled a gateway](waiting-responses-filled-a-gateway.md)
- [A waking gateway denied a restored guest](waking-gateway-denies-a-restored-guest.md)
- [A webhook let an upgrade empty a ledger](webhook-lets-an-upgrade-empty-a-ledger.md)
- [The question about work crashed a full Go guest](work-query-crashes-a-full-go-guest.md)
- [An archiver's wrong calendar deleted stopped guests](wrong-calendar-empties-an-archiver.md)
- [A wrong calendar ended a fork's 423](wrong-calendar-ends-a-forks-423.md)
- [Zones outage puts a quorum in one zone](zones-outage-puts-a-quorum-in-one-zone.md)
