# Journal

Why Tercet is as it is. Each entry has one decision: the problem, what was tried, the numbers, and what went
wrong. Entries are not kept up to date; [docs/](../docs) is. Most figures here were taken on a shared machine,
and say so.

The *brief* is the requirement that the project began with. The *starting design* is its first plan, made
before any code.

The code and every check of it were written and run by models. Where an entry says *tester* or *reviewer*, it means a model that had not written the code.
[Bugs](bugs/README.md) have an index of their own.

## The protocol

- [The protocol, in detail](the-protocol-in-detail.md): the rarer cases and thresholds, with their reasons.
- [The fourth seat](the-fourth-seat.md): any two of four save, a recovery meets every pair, and two seats in one zone count as one.
- [One log for each guest](one-log-per-guest.md): one kind of entry and one rule of durability, in place of four.
- [Proposals through the gateway](proposals-through-the-gateway.md): seat to seat answers quiet guests 6 ms sooner, for half as much CPU again.
- [Proposing in advance](proposing-in-advance.md): a round trip and a sync less for every batch, which was the largest gain of all.
- [A joint quorum for swaps](joint-quorum-for-swaps.md): the first plan for changing a seat could lose a saved input.
- [Following the gateway's clock](following-the-gateways-clock.md): by bounds, since a neighbour could move an average.
- [No calendar may age a key](three-clocks.md): one machine with two votes charged a payment twice, so a guest now has three times.
- [Calls across restarts](calls-across-restarts.md): a result can be in four places, and each needs its rule.
- [Calls at most once](calls-at-most-once.md): a new gateway asks what was sent, and no longer guesses what a partner does with keys.
- [A clock that stands in a pause, and a brake for its backlog](a-clock-that-stands-in-a-pause.md): where entries cut a span must not show.
- [Signing the log](signing-the-log.md): one flipped bit turned a payment of 100 into 900, and a MAC alone did not mend it.
- [The log on disk](log-on-disk.md): zeroed, reused segments and plain `fdatasync`; `O_DIRECT` did not pay.
- [Zone mates among three seats](mates-among-three-seats.md): no zone saves an input alone, at the price of one seat in every quorum.

## Timing

- [Tick, delay and grace](tick-delay-and-grace.md): latency against leak, in seven settings.
- [Measuring the leak](measuring-the-leak.md): an attack built to find a leak, not to pass.
- [Attacking with guests](attacking-with-guests.md): receivers that steer, a figure that counts rare slips, and what they found.
- [Attacking the schedule](attacking-the-schedule.md): the third copy shows in a gateway's 404s, and one host can decide a slip.
- [The ladder](the-ladder.md): how a slip ends, and how the first ladder collapsed under load.
- [Attacking the second schedule](attacking-the-second-schedule.md): a key still comes through one host, in six simulated minutes and not in half of one.
- [Stragglers](stragglers.md): how that key was stopped without punishing light guests on noisy machines, and what is still open.
- [A backlog floods a partner](a-backlog-floods-a-partner.md): calls after a pause overflowed a listen queue, and an archiver vouched for pages that it had lost.
- [Attacking the stragglers](attacking-the-stragglers.md): keys behind a backlog and behind large bodies, a rush through two hosts, and what the rule costs honest heavy guests.
- [The key on real machines](the-key-on-real-machines.md): how the attack came near to passing a trial by being deaf, and every run of it.
- [Attacking again](attacking-again.md): the hosts' channels have closed; uploads, upgrades and backups had opened others.
- [Overruns](overruns.md): slowing a guest whose own code makes it late, and how to tell that it did.
- [One debt, and a ladder that lets go](one-debt-and-a-ladder-that-lets-go.md): three debts became one, and the places where the design had to give.
- [One stall, one slip](one-stall-one-slip.md): what a stall cost beyond the model, and what large requests cost.
- [A deadline that the cluster measures](a-deadline-that-the-cluster-measures.md): a cliff and a slope, and why a change of deadline is a slip.
- [A deadline that wandered](a-deadline-that-wandered.md): it now grows only while budgets are being spent.
- [Following the tail](following-the-tail.md): the second copy's 4.4 ms, one disk's stalls, and what did not help.
- [The meter, turned on](the-meter.md): its prices, its rate, and what it replaced.
- [The meter on noisy machines](the-meter-on-noisy-machines.md): wide bands, a wait that follows the need, and two new attacks.
- [Why three attacks still get a key](keys-by-crashes-and-starts.md): crashes, pauses and starts.
- [A vote on time before the state has come](a-vote-before-the-state.md): tried for large guests, and left out.
- [One clock and a held call](one-clock-and-a-held-call.md): why a timer can still overtake a call.
- [What a host cannot do for a guest](what-a-host-cannot-do-for-a-guest.md): why three bugs stay open.
- [Details of the schedule](details-of-the-schedule.md): reasons that its pages leave out.
- [Leak trials before the meter](earlier-leak-trials.md): every sender and channel, on separate machines.
- [A meter that only counts](a-meter-that-only-counts.md): what one host can have told a guest.
- [Work that outran its hosts](work-that-outran-its-hosts.md): a napping guest, snapshots that queued, and a 504 that showed a reset.
- [A replacement could be seen](a-replacement-could-be-seen.md): no median moved, and the guest read 85% of the bits.
- [Bystanders that tenants can reach](bystanders.md): they ended the debts of common stalls, but a tenant on a third of them passed a key in half a minute, so they were left out.
- [Controllers as bystanders](controllers-as-bystanders.md): what was built instead, with a fixed deadline, and how it was attacked.
- [A fourth replica as a precaution](a-fourth-replica-as-a-precaution.md): for an hour after a lost seat or a debt.
- [A cover for stalls](a-cover-for-stalls.md): a gateway that stalls spares its guests the debt, and why the failed requests were the client's lack of connections.

## Running a guest

- [The interpreter](interpreter.md): a register machine that counts only when it jumps.
- [Guests say ready and saved](guests-say-ready-and-saved.md): a poll ends nothing, results are delivered again, and Go's watchdog returns.
- [Settings with no restart](settings-with-no-restart.md), and memory that goes only with its tenant's leave.
- [Superinstructions](superinstructions.md): 58% fewer jumps bought 9%, so the guess about the bottleneck was wrong.
- [Interpreting large programs](large-programs.md): Go's gotos and pointers, and half the jumps for little gain.
- [Large modules](large-modules.md): a validator of our own, standbys, and a pause that turned out to be replay.
- [Modules on hosts](modules-on-hosts.md): etcd has only hashes, and a host asks the leader before it deletes a copy.
- [A tenant's metrics, log and manifest](a-tenants-view-of-its-guest.md): the fill is a scheduled output, and a cursor has a tag.
- [A wider model of the cache](a-wider-cache.md): three designs, two holes, longer savepoints, and the Rust SDK.
- [Machine code](machine-code.md): a quarter of a warm replica's time, by templates that leave all that is unusual to the interpreter, and why no target was met.
- [Charging for locality](charging-for-locality.md): the slowest guest went from 159 times its clock to 2.7, for a tenth of the interpreter's speed.
- [A replica is always cold](cold-replicas.md): it learns which lines it uses, and fetches them all at once.
- [Paged memory](paged-memory.md): state is hashed and saved by dirty page.
- [A replica's steps](replica-steps.md): why no horizon, budget or restore leaves a trace.
- [The key table](key-table.md): 300,000 idempotency keys inside the replicated state.
- [Five million keys in ten bytes each](key-history.md): refusing a repeat whose reply is gone, and what that costs.
- [A feed of commits](a-feed-of-commits.md), and [shards](shards.md): getting a ledger out, and going beyond one guest.
- [Random keys by default](random-keys-by-default.md): a room that grows to disk with use.
- [Where calls meet restores](calls-meet-restores.md): lost calls between guests, and what 50,000 open calls broke.
- [Partners](partners.md): where a client key lives, classes of origins, 10,000 open calls, and calls between guests.
- [No key is forgotten early](no-key-is-forgotten-early.md): a full guest refuses ordinary keys, and stops its 202s first.
- [Who is the caller?](who-is-the-caller.md): all headers but those that retries change, scopes, freeing a key, and empty tokens.
- [Tokens live as long as their replies](tokens-live-as-long-as-their-replies.md): records in the key table, in place of two bounded lists.
- [Whose key is it?](credentials-of-a-repeat.md): a repeat with other credentials is refused, since a space of keys for each caller could charge twice.
- [The payments parser](payments-parser.md): a guest pays by the instruction, so it reads eight bytes at a time.
- [Marked transactions](marked-transactions.md): the host guards what Go's SDK could not.
- [Work that an upgrade cannot see](work-that-an-upgrade-cannot-see.md): work that will end looks just like a job that never will.
- [Locks and jobs in an overlap](locks-and-jobs-in-an-overlap.md): a program that is seen to have either finishes first.
- [The last room](the-last-room.md): how a full store books its charges, and why it makes no calls.
- [Mends that are designed and not built](mends-not-yet-built.md)
- [Rest instead of guesses](rest-instead-of-guesses.md): memory goes only when a program can do nothing more, and a booking waits for room.
- [A call that is committed with its transaction](a-call-that-is-committed.md): stored calls, and how their client still gets one reply.
- [What a scan sees](what-a-scan-sees.md): one state of the store, or an error.
- [Erasing what a commit frees](erasing-what-a-commit-frees.md)
- [The engine runs one old format](one-old-format.md): what went with formats 3 and 4, and why settings keep theirs.
- [What a crash drops](what-a-crash-drops.md): work in memory cannot be kept, so its loss is reported.
- [One guest at full speed](one-guest-at-full-speed.md): the agenda in the journal, cheaper calls, and HTTP/2 to partners.

## The archive

- [When a call is repeated, and when the answer is believed](when-a-repeat-is-believed.md)
- [Restores, in detail](restores-in-detail.md): the exact rules for rare cases of backups, restores, rebuilds and the register.
- [An archive](an-archive.md): recording the log, so that a restore need not guess.
- [A restore guesses nothing](a-restore-guesses-nothing.md): what replaced the seeds of unfinished work, and the facts that a review and a rebuild now record.
- [A cheaper archive, on by default](a-cheaper-archive.md): what its CPU went on, its allowance between real machines, and backups of any size.
- [The archive in S3](the-archive-in-s3.md): a copy that no call waits for, and that therefore restores forks.
- [Why a rebuild is safe](why-a-rebuild-is-safe.md)
- [Keeping a host's snapshots sound](keeping-snapshots-sound.md)
- [Prepare a restore, then commit](prepare-a-restore-then-commit.md): nothing is sealed or deleted before its successor has been rehearsed.
- [One successor for a final backup](one-successor-for-a-final-backup.md): the stop records the file's state, and a restore uses that record up.
- [Archivers refill each other](archivers-refill-each-other.md)
- [Archivers have the last word](archivers-have-the-last-word.md): a gateway asks before it serves, and a restarted archiver first hears its peers.
- [One register](one-register.md): names, stops and credentials, in place of witnesses that objected only if they were up.
- [One verdict for every way back](one-verdict-for-every-way-back.md): exact, short or a fork.
- [An archive that is not compressed](an-archive-that-is-not-compressed.md): a frame's length told how alike two requests were.
- [A code with no memory](a-code-with-no-memory.md): a request's bytes by writer, and how entries lost a third without a compressor's leak.
- [An archive that ages](an-archive-that-ages.md): bundles of stopped guests, and a copy in S3 that follows only what changes.
- [Following the archive's pace](the-archives-pace.md): why a window served all or nothing, and what still falls over on a full disk.
- [The register under a month of churn](the-register-under-churn.md): pages for past guests, digests in place of whole copies, and what a month still costs.
- [Cuts in the register](cuts-in-the-register.md): how two copies that went on from one are told apart, and merged.

## Placement and control

- [Small clusters](placement-in-small-clusters.md): filled after a Steiner system, looking one failure ahead.
- [Zones and spare room](zones-and-spare-room.md): a start needs three zones, a replacement prefers them, and one count of room serves admission, alerts and plans.
- [Keeping tenants apart](keeping-tenants-apart.md): greedy choice is enough up to 25 guests on 600 hosts; yielding least made failovers slower.
- [Vacating a dead seat](vacating-a-dead-seat.md): it is cut off, not deleted, when the rule leaves no other way.
- [Neighbours on one gateway](neighbours-on-one-gateway.md): together or apart, both measured.
- [Sharing guests among gateways](sharing-guests-among-gateways.md): the first to come back got them all; moves that no host can cause.
- [Sharing guests by load](sharing-guests-by-load.md): one standing rule replaced filling up once, and a rest bounds what moves can tell.
- [Tests that failed now and then](tests-that-failed-now-and-then.md): what repeating them on starved cores found, and one real bug.
- [What a failover waits for](what-a-failover-waits-for.md): a neighbour's settings, and a rule that was meant for power cuts.
- [Gathering a gateway's guests](gathering-a-gateways-guests.md): a third fewer messages, little gain, and an easier aim for an attacker. Not kept.
- [Taking the controller apart](taking-the-controller-apart.md): one judge of health, pure policies, one table of timings, and the same simulated runs to the bit.
- [One key for leadership](one-key-for-leadership.md): the leader's heartbeat, fence and check in one.
- [Losing the worst machine](losing-the-worst-machine.md): one fault that took both leaders cost up to 8 s, in five waits one after another.
- [Placement and repair, in detail](placement-and-repair-in-detail.md): each rule's thresholds and reasons, and what is in etcd.
- [Why the fleet replaced healthy replicas](why-healthy-replicas-were-replaced.md): stolen cores, second moves for zones, and learners that were given up in turn.
- [A fourth replica](a-fourth-replica.md): why a large guest cannot be copied within its pause, and a budget for the copies that remain.
- [An empty etcd](an-empty-etcd-must-not-empty-the-disks.md): it must not empty the disks.
- [What a replica takes](what-a-replica-takes.md): and what one tenant may take of etcd.
- [An old etcd](an-old-etcd.md): tombstones, and how a host tells that etcd has gone back.
- [Rebuilding from the disks](rebuilding-from-the-disks.md): what a swap must leave behind, so that etcd can be lost.
- [A late witness](a-late-witness.md)
- [A directory for gateways](a-directory-for-gateways.md): each follows only its own guests' records.
- [A lost zone at full size](a-lost-zone-at-full-size.md): 12 s, where the aim is 5.
- [Larger transactions](larger-transactions.md): a lost zone's repairs in fewer commits, over gRPC.
- [A silent name server](a-silent-name-server.md): how one resolver keeps the last address and asks the next server.

## Cost and scale

- [Speeds at the limits](speeds-at-the-limits.md): each target for one disk, lost hosts, stalls, overloads and age, with every run.
- [Speeds that left the manual](speeds-that-left-the-manual.md): older figures for restores, large ledgers and each interface.
- [A tenth of the fleet, with the defaults](a-tenth-of-the-fleet-with-the-defaults.md)
- [The whole fleet, with the defaults](the-whole-fleet.md)
- [The whole fleet, again](the-whole-fleet-again.md): after the mends of the meter, the leader and the generator.
- [Earlier runs of the fleet](earlier-fleet-runs.md): 600 hosts before scheduled release, and 60 with the second schedule.
- [Where the CPU goes](where-the-cpu-goes.md): v0.1.0's figures; wake-ups and our own checkpoints, not the interpreter.
- [Speeds before the release](speeds-before-the-release.md): the two schedules, a skeleton, memory over an hour, and a gateway under a flood.
- [Earlier speeds](earlier-speeds.md): the figures of older versions, on two kinds of machine, and a profile from before the schedule.
- [A cadence for each guest](a-cadence-for-each-guest.md): a third more replies for the CPU, at 7 ms for quiet guests.
- [Even ticks for quiet guests](even-ticks-for-quiet-guests.md): the cadence again, without a rate or a second delay.
- [One tick, and standing offers](one-tick-and-standing-offers.md): the renewal of offers woke hosts on the very ticks that they were to sleep through.
- [A host's turn](a-hosts-turn.md): five sleeps, a direct log, and TLS records beside OpenSSL. Why a host does not wake by the clock.
- [Pinning loops](pinning-loops.md): what a pin, a cheaper turn and a faster cipher gain, and why gateways are not filled nor batches compressed.
- [A gateway's tail](a-gateways-tail.md): a heap that grows ahead, and what else stalls a gateway.
- [What the archive cost a reply](what-the-archive-cost-a-reply.md): a sync on every tick, packing at the wrong moment, fuller client threads, and the engine's idle step.
- [A shorter path](a-shorter-path.md): a shorter wait for frames, running beside the sync where that pays, and the date of a copy.
- [One thread for a turn](one-thread-for-a-turn.md): what hosts had lost was wake-ups, so the standby thread now waits until a job is overdue.
- [Stalls that come after minutes](stalls-that-come-after-minutes.md): why long runs failed where short ones passed, and a snapshot file that is never compacted.
- [Snapshots by volume](snapshots-by-volume.md): copy on write, and two stalls that came from deleting a file.
- [What grew in the hosts](what-grew-in-the-hosts.md): no leak, but an arena for each thread.
- [What stalls the log](what-stalls-the-log.md): not its bytes, but the snapshots and deletions beside it.
- [Small gains, not kept](small-gains-not-kept.md): link-time optimisation, allocators and prefetching, measured side by side.
- [The build and the allocator](the-build-and-the-allocator.md): a huge page of code, and mimalloc for gateways alone.
- [What kept an overload going](what-kept-an-overload-going.md): slow archivers, a gateway's stalls, and the results of calls.
- [One budget for admission](one-budget-for-admission.md): one bucket with three rates, and what the leak meter made of an overload.
- [Admission, whatever is owed](admission-whatever-is-owed.md): why the acquirer was refused, and a limit that grows when the hosts have room.
- [Shedding by measured capacity](shedding-by-measured-capacity.md): slips say too little about an overload, so the gateway measures, and pays a slip for each cut.
- [Refusing early](refusing-early.md): for a standing queue, and not for a slow network.
- [epoll against io_uring](epoll-against-io-uring.md): three were built, and the plainest won.
- [Jobs on the loop's thread](jobs-on-the-loops-thread.md): waking a thread costs more than the job.
- [A gateway that is out of CPU](a-gateway-out-of-cpu.md): a storm of handshakes, and why a short queue costs throughput.
- [A gateway that stalls](a-gateway-that-stalls.md): its own lateness no longer counts as slips, which did not shorten a quiet guest's waits.
- [Checking the new promises from outside](checking-the-new-promises.md): one defect, two wrong rules, and why three bounds on time fail on a busy machine.
- [Checking the promises where features meet](checking-where-features-meet.md): every command against every failure, and a roll under clients of every habit, found two bugs.
- [Fair shares of a gateway](fair-shares-of-a-gateway.md): a line for each guest replaced working out who is to blame.
- [Client threads](client-threads.md): connections belong to threads and guests do not, and the threads meet once a tick.
- [Ending a flood](ending-a-flood.md): a refusal costs as much as a reply, and the queue moved to where nobody saw it.
- [Late refusals](late-refusals.md): a refusal that waits lets its connection rest. And retries were logged again, for their `Host`.
- [One buffer for a batch](one-buffer-for-a-batch.md): copies and allocations were 4.5% of a gateway, and the prototypes that were not taken.
- [An allowance for what a guest fetches](an-allowance-for-results.md): a guest of 4 MiB took its host to 2.2 GiB, and why an ordinary backlog must not hold results back.
- [Sharing a gateway](sharing-a-gateway.md): receive times, an allowance of bytes, and why a fixed place in the tick still leaked 5 bit/s.
- [Passing requests on](passing-requests-on.md): over links, with a fixed allowance, and never twice.
- [One bound for HTTP/2's floods](one-bound-for-http2-floods.md): frames spend what answers earn.
- [What HTTP costs](what-http-costs.md): over half of a gateway's time is the kernel's.
- [A fleet on one machine](a-fleet-on-one-machine.md): what went wrong with 600 hosts.
- [Across machines](across-machines.md): what one machine could not show.
- [The second schedule on ten machines](the-second-schedule-on-ten-machines.md): steal that wanders, and a flood that raised no storm.
- [A crowd of deployments](a-crowd-of-deployments.md): each refusal cost two more handshakes.
- [Ticking together](ticking-together.md): a common phase for gateways on different machines, and what it costs.
- [When to give up a newcomer](giving-up-a-newcomer.md): it earns its time by what it receives and replays.
- [A generator that never read](a-generator-that-never-read.md): clusters that seemed to stop answering for good, and where the requests were.
- [Storms](storms.md): when many nodes look slow, repair only what is dead; and what a second of silence, a starved gateway and a hot host cost.
- [The queue of repairs](the-queue-of-repairs.md): the avalanche was handshakes, and a fixed window was not enough.
- [The fleet at full size](the-fleet-at-full-size.md): a starved leader never read its heartbeats, and nodes hung up on it.
- [Judged by their answers](judged-by-their-answers.md): how a gateway or a leader that is mute or far gives way.
- [The leader's work](the-leaders-work.md): indexes in place of scans, and listings paged by size.
- [Short stalls, and late seats](short-stalls-and-late-seats.md): build at once, but swap only when the trouble has lasted.
- [Slow or stalled](slow-or-stalled.md): hosts report processor time, and one judge replaced five limits. Where a Go module's second goes.
- [A jam at the listening socket](a-jam-at-the-listening-socket.md): accepting in step with handshakes, and a kernel queue that is bounded in time.
- [A benchmark at the brief's own density](dense-traffic.md), and [a cheaper load generator](a-cheaper-generator.md).
- What a dense request costs [a host](what-a-dense-reply-costs-a-host.md) and [its gateway](what-a-client-thread-costs.md): each change, and those that were not kept.
- [Writing less, and in the log's gaps](writing-in-the-logs-gaps.md): first snapshots made most of the tail.
- [An archiver that writes once](an-archiver-that-writes-once.md): large batches go straight to their guest's file.
- [What stops `lost-hosts`](what-stops-lost-hosts.md): the disk's sustained speed, most of which snapshots take.
- [What a sleep costs](what-a-sleep-costs.md): why a reply is no cheaper than in 0.3.0, and [how to build that release for comparing](the-baseline.md).
- [Where the time goes](where-the-time-goes.md): the main job on separate machines, beside their limits.
- [Less on the disk](less-on-the-disk.md): bytes by writer, why yielding by sync time lost, and what still stops `lost-hosts`.
- [Patches in snapshots](patches-in-snapshots.md): why every snapshot of `lost-hosts` was whole, and how it became a fifteenth of that.
- [Recovering from an overload](recovering-from-an-overload.md): a threefold overload, and the fleet's guest that stayed behind.
- [Replicas cut a queue short](replicas-cut-a-queue-short.md): a cure for bursts of expensive requests, which was undone because it skipped saved inputs.
- [The price of a handshake](the-price-of-a-handshake.md): a storm's handshakes take turns with requests, and why patient clients still wait.
- [The whole fleet at its limit](the-whole-fleet-at-its-limit.md): 2,000 guests on 600 hosts, at and beyond what their machines carry.
- [What the last fixes cost](what-the-last-fixes-cost.md): three runs of two loads, before and after.

## Tenants and operators

- [A cluster from one file](a-cluster-from-one-file.md): a unit for each node, and a roll that needs no shell of its own.
- [What a tenant may ask](what-a-tenant-may-ask.md): anything that tells of hosts is the timing channel again.
- [Screening modules](screening-modules.md): a hostile module could keep wabt busy for over 20 s.
- [Checking modules in a child](checking-modules-in-a-child.md): 48 bytes killed a controller.
- [Reading as an attacker](reading-as-an-attacker.md): four holes, found and closed.
- [Whose word counts](whose-word-counts.md): one tenant's slow guests kept another's on a paused host.
- [One host is one host](one-host-is-one-host.md): a proxy in place of etcd's roles, and what a lying host did in the simulator.
- [A format is a field](formats-as-fields.md): rolling upgrades, and why a guest has two formats.
- [Confining a host](confining-a-host.md): seccomp and Landlock, and what root could still read.
- [Links that outlast their authority](links-that-outlast-their-authority.md): new certificates without closing a link, etcd's restarts, and a book of history for each tenant.
- [Telling of a dead guest](telling-of-a-dead-guest.md): when a guest has started, and why a halted one gives no 202.
- [Shares of slips](shares-of-slips.md): why redeploying earns nothing, and which share a new guest takes.
- [Deploying earns nothing](deploying-earns-nothing.md): shares by the guests really run, hosts by lot, and why a spent ration refuses nothing.
- [What a tenant could still see](what-a-tenant-could-still-see.md): a pause, a deployment's length, and a flag that gave up the schedule.
- [Measuring a deadline](measuring-a-deadline.md): counting the slips that would have been, and how well that predicts.
- [The live page](live-page.md): showing the operator what no tenant may see.
- [A stopped guest's cards stayed on the disks](a-stop-destroys-the-keys.md), until a stop destroyed their keys.
- [Cryptography by the host](cryptography-by-the-host.md): pure functions, priced by size, behind each language's own API.
- [JSON by the host](json-by-the-host.md): simdjson's tokens behind `encoding/json` and `JSON.parse`.
- [A leaner SDK for Go](leaner-go.md): each change's gain, and a p99 that was a sum over accounts, not the collector.
- [A leaner SDK for JavaScript](leaner-javascript.md): half the instructions, and why the targets are missed all the same.
- [Two programs in an upgrade](two-programs-in-an-upgrade.md): the old one drains beside the new, so no request waits for a partner.
- [Timers, webhooks and secrets](timers-webhooks-and-secrets.md): the engine owns the outbox, and the store alone says what is to be sent.
- [Formats 1 and 2 stop running, but stay readable](formats-1-and-2-stop-running.md): format 3 itself writes the one, and leaves the other on disks.
- [Bodies of 16 MiB](large-bodies.md): pieces, and a notice that moves the deadline before the work.
- [A ledger larger than memory](a-ledger-larger-than-memory.md): a hash tree on disk, and a fixed cost for a miss.
- [Copying files into and out of a guest](copying-files.md): requests that the replica answers, by a ticket.
- [An acquirer as a tenant writes it](an-acquirer-as-a-tenant-writes-it.md): what a whole payment counts, and why both rates were missed.
- [What is withdrawn stays withdrawn](what-is-withdrawn-stays-withdrawn.md): records that outlast etcd, and fingerprints of what was taken away.
- [Weaknesses that stand](weaknesses-that-stand.md): which of them let one tenant, client or host harm another's guest.
- [What no gateway can know](what-no-gateway-can-know.md): the open bugs in which two runs look alike.
- [A quiet guest on a starved gateway](a-quiet-guest-on-a-starved-gateway.md): where it waits.
- [An upgrade changes no token](an-upgrade-changes-no-token.md)
- [Turns for strangers' work](turns-for-strangers-work.md): why handshakes, unpacking and reports have their own threads, which serve tenants and origins in turn.
- [Who vouches for etcd, and when a withdrawal is done](who-vouches-for-etcd.md): why a gateway waits for a leader's word before it refuses a caller for good.

## Knowing that it works

- [Tests under stalls](tests-under-stalls.md): why CI failed now and then, and each test's rate and cause. [The check of the promises on noisy machines](the-promises-on-noisy-machines.md) is apart, and so is [the second reading of the tests that changed](tests-changed-under-stalls.md).
- [Breaking the speed work](breaking-the-speed-work.md), and [a second reading of the tests that it changed](tests-changed-for-speed-and-load.md).
- [Breaking the keys, the feed, the shards and the bystanders](breaking-keys-feed-and-load.md), and [a second reading of the tests that they changed](tests-changed-for-keys-feed-and-load.md).
- [Forty-one seeds that failed](forty-one-seeds.md): one bug in a host, and the simulator's own mistakes.
- [What the simulator found](what-the-simulator-found.md): bugs in the system, and bugs in the checks.
- [Testing real processes](testing-real-processes.md): the tests passed at once, so we tested the tests.
- [A second reading](a-second-reading.md): three bugs that the simulator could not see.
- [A third reading](a-third-reading.md): four bugs around offers and swaps, and one in the audit.
- [Checking replies as they come](checking-replies-as-they-come.md): the guest names the order, and a model replays it.
- [The generator's handshakes](the-generators-handshakes.md): `tercet bench` drowned itself over TLS, and took its own queue for a dead gateway.
- [Four tests, read again](four-tests-read-again.md): three were still weaker than those that they replaced, and one hid a bug.
- [Auditing incomplete records](auditing-incomplete-records.md): a missing event counts only while the node was recording.
- [Denying the CPU](denying-the-cpu.md): slowing one host of many, and no other.
- [What the lints and sanitizers found](lints-and-sanitizers.md): very little, and five planted bugs that the tests alone let pass.
- [A quicker build and CI](a-quicker-build-and-ci.md): batches of sources, small tests, and three pools that all builds share.
- [A shorter CI](a-shorter-ci.md): what the sanitizers need not run, and the times, warm and cold.
- [Pinning what old releases did](pinning-what-old-releases-did.md): logs and disks from real builds.
- [A call as the save begins](a-call-as-the-save-begins.md): a test that failed now and then, and was right.
- [The sanitizer's lost frames](the-sanitizers-lost-frames.md): why one shard of unit tests ran ten times slower.
- [What the work on bookings still lacks](what-bookings-still-lack.md): each aim beside its test.
- [The last checks of 0.4.0](the-last-checks-of-0.4.0.md), and [of 0.3.0](the-last-checks.md).
- [Trying to break the release of 0.4.0](breaking-the-release.md), and [a second reading of the tests that changed for it](tests-changed-for-the-release.md).
- [Tests that failed on correct code, or seemed to](tests-that-failed-on-correct-code.md)
- [Tests changed for format 6](tests-changed-for-format-6.md), and [for recovery and rest](tests-changed-for-recovery-and-rest.md): a second reader's verdict on each.
- [Trying to break format 6](breaking-format-6.md): four findings on real processes, and what held.
- [Drawn programs](drawn-programs.md): a story for the handlers that nobody thought of.
- [The moves](the-moves.md): libraries cut along their includes, and the lab as a second program.
- [Regrouping and splitting](regrouping-and-splitting.md): ten folders and real classes, held to the simulator's fingerprint.
- [Following one request](following-one-request.md): where a new reader stumbled, and words that meant two things.
- [Tests that rewrite themselves](tests-that-rewrite-themselves.md): transcripts and golden files, and how a rewrite is kept from approving a bug.
- [A manual for strangers](a-manual-for-strangers.md): what is generated, what is run, and how diagrams are drawn with no other host.
- [A stranger reads 0.4.0](a-stranger-reads-0.4.0.md): a model follows the README and the tutorial, and says what it could not understand.
- [Checking the bound](checking-the-bound.md): what the hosts' pace could still move, a suspension that never ended, and what a strict budget costs.
- [Files in pages](files-in-pages.md): why all of `/data` is one paged memory, and its index is thrown away.
- [A socket with no connection](a-socket-with-no-connection.md): where `--listen` plays the client, when a request is handed over, and what Go costs.
- [Taken when first read](taken-when-first-read.md): which request a concurrent server's crash is blamed on, and what held guests showed in the simulator.
- [Going back](going-back.md): one savepoint for crashes and upgrades, and why it is in the replicated state.
- [One store for four languages](one-store-for-four-languages.md): a panic in a timer lost a ledger. A tree in the host needs no journal, since a guest cannot crash inside a call.
- [A full store](a-full-store.md): merging pages, and why a reserve must stop calls and not commits.
- [Room for each booking](room-for-each-booking.md): a reserve that grows with the open calls, and that timers cannot use.
- [A backup is a deployment](a-backup-is-a-deployment.md): how a state gets to three hosts, what a backup must not tell, and a restore that was confirmed too early.
- [Calls after a restore](calls-after-a-restore.md): the same keys for unfinished work, and new ones for new work.
- [Limits at their maximum](limits-at-their-maximum.md): one rule too many for etcd, copies that nobody had counted, and a stall that was blamed on the wrong command.
- [What a tenant may choose, and see](quotas-and-usage.md): a table of quotas, a count in each reply, and a profiler that the interpreter knows nothing of.
- [JavaScript](javascript.md): an interpreter on an interpreter, and where its instructions went.
- [JavaScript beside its two suites](javascript-conformance.md): which library replaced what, and what test262 and the Web Platform Tests found.
- [JavaScript's last silent differences, and its forms and encodings](javascript-iterators-and-forms.md): the packages that were tried, and a bug in `new`.
- [Time zones and money in JavaScript](javascript-intl.md): the usual polyfill differed from Node in one date of nine, so the build reads Node's own ICU.
- [Tests that were changed for format 5](tests-changed-for-format-5.md): a second reader's verdict on each.
- [The tests that 0.2.0 weakened](tests-that-0.2.0-weakened.md): which were put back, and what they then showed.
- [The promises that 0.2.0 weakened](promises-that-0.2.0-weakened.md): which are made again, and how 24 contradictions were settled.
- [Judging time in CI](judging-time-in-ci.md): which planted bugs the tests of the 2 s pause and of unshifted timing catch.
- [The faults that 0.2.0 admitted](the-faults-that-0.2.0-admitted.md): whether each of K1 to K105 is fixed or listed.
- [What format 5 costs](what-format-5-costs.md): all its mends together, on a request's path.
- [Tests changed at the limits](tests-changed-at-the-limits.md): second readers' verdicts on the tests that the work on speed and age changed.
- [The known bugs of 0.3.0 today](the-known-bugs-of-0.3.0-today.md): whether each of 149 is fixed, a limit or open, and which test shows that.
- [Tests that changed with the last fixes](tests-changed-with-the-last-fixes.md): second readers' verdicts, of which three find a test weaker.
