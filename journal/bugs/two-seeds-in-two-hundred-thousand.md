# Two seeds in 200,000

The first sweep of the release's code failed two fresh seeds.

## A guest's monotonic clock went back

Seed 90069870. A guest had a call open and was asleep for 0.3 ms when its outputs were held, so its clock stood. Its gateway then died, and the next one skipped ahead, with a held span that began 32 ms after the last had ended.

A host gives that span to the replica before the skip. The clock was thus stopped at a time ahead of the process, and the sleep counted as over. The host then reached its old horizon once more, and the replica woke at the process's own time, 0.8 s in the past. It took its waiting requests there. When the call's result came, the clock started again as of that past time, and read 0.7 s less than before.

All replicas did the same, so no vote caught it. The mend: no step comes before the time at which the clock was stopped. That covers the agenda's timers and a draining program too, whose waits had the same "already due, so now". `HeldClock.WakesNoWaitInThePast…` shows it.

## The audit took two seats of one zone for two copies

Seed 92011960, with `--large --zones`. A gateway was cut off with the two of four seats that share its zone. It rightly saved, acknowledged and released nothing. But it decided times from their proposals, and the audit took any two proposers as proof that a batch was saved. It then reported the batch as lost.

The audit of releases already read the trace's `ZoneMates`. The audit of deliveries now does too, and excuses only that pair. A batch that the gateway says is saved, or acknowledges, still counts as saved.

## A learner stuck at an undone upgrade

The second sweep, of new seeds on the mended code, failed seed 94016211. A learner's disk hung while an upgrade was ordered and undone. It then got a snapshot from before that upgrade, replayed up to the upgrade's entry, and stayed there. A seat had been destroyed meanwhile, and there was no other host to try, so the guest stayed paused.

By reading, it waits for the undone upgrade's module, which the other hosts have deleted. A replica that lacks a module which its record no longer names should fetch a later snapshot instead. That touches the rebuild's protocol, so it was left for after the release. It [has since been mended](undone-upgrade-strands-a-fourth-replica.md).
