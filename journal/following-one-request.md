# Following one request

Somebody who had never seen Tercet began at the README, and followed `POST /g/shop/transfer` through the documents and then through the code, from the socket to the
reply. They read neither this journal nor the history first. Scheduled release had just become the default. These are the places where they stumbled.

## Documents that disagreed with the code

| stumble | what was done |
| --- | --- |
| The README, the walk in architecture.md, protocol.md and promise 3 all said that a reply waits for a tick on its host, and leaves at its second copy. The code sends it at once, and holds it on the gateway. Only schedule.md said so, and none of the developers' four pages linked to it. | All rewritten. `at-once` is described as the exception. |
| protocol.md's table ended at 20 ms, by a `hold` that no longer exists. | Worked out again from `Egress` and `ReleaseGate`: 10.75 ms, plus the guest's place in the tick. The reply times there are arithmetic, not measurements. |
| Proposals and offers were said to follow what a replica has run. They follow what its host has synced. A late one was "the first tick that it could meet", but is on a coarse grid. | Rewritten, with the reason. |
| Back-pressure was described as it is only for `at-once`, and without the 80 ms queue or the 16 MiB. | A table of causes, and of when each begins and ends. |
| Promises 4 and 5 knew nothing of slips, suspension or the wait for the next try. | Added, with the cost: one slow host makes slips more frequent. |
| `Outbox` said that it holds outputs until their tick. `Rewind` said that it is sent when no two replicas agree, but an outvoted replica gets it too. `mark_down` stood in a list of which "each does what the one before does". | Comments mended. |

## What the walk left out

| stumble | what was done |
| --- | --- |
| The calls end three times: in `PendingRequests::add`, after `Follower::receive`, and after the sync. Nothing said that `poll` or a timer goes on. This cost the most rereading. | The walk opens with that, and names the caller at each break. |
| It had no `Egress`, `Schedule`, `ReleaseGate` or `SlipBudget`, nor the fair queue, the `LoadShedder` or the `Inbox`. | Added. |
| `Front` calls a `std::function`. What is behind it is bound in another library, in `gateway_process.cpp`. | The walk says so. |

## Words

The glossary said that each word means one thing. On this one path, these did not:

| word | also meant | what was done |
| --- | --- | --- |
| release | Giving up a guest | `Gateway::unassign` |
| step | An element of an `ApplyPlan`, and the cadence's answer | `Action`, `Cadence::Choice` |
| hold | A congestion, inside `Schedule`. In transcripts, freezing a host | `Congested`, `cause_of_congestion`. The transcripts' README warns of the other. |
| backlog | Two times that the gate is given, in the very class that also samples the guest's backlog | `ReleaseGate::Watermarks` |
| log | In `GuestFrontend`, the guest's printed lines | `log_lines` |
| tick | In the engine, a nanosecond | `nanoseconds_of` |
| schedule | In `Gateway`, setting a guest's next tick | `set_next_tick` |
| admit, vote, deadline | Three, three and two things | Left. Each sense is the ordinary word for it, so the glossary now lists them. |

These had to be guessed, and are now in the glossary: slot, party, fresh, frame, demand, skip, scrub, convict, control, pass, acknowledgement, missed tick, place in the tick, and all the words of the schedule.

The Raft table was right as far as it went. It lacked what a reader of Raft looks for next: the reply to `AppendEntries`, client sessions and reads. Two of those are
false friends, since `Progress` and *session* mean other things here. They were added.

## Code that took rereading

| stumble | what was done |
| --- | --- |
| `Sequencer::takes_inputs` reads as a question, but sends messages. | `prepare_to_seal` |
| `notice_quorum` found a rising edge with one `std::exchange` and two negations. | The edge has a name. |
| `count_copy` worked out a counter's threshold in the middle of the vote. | `late_from` |
| `Cadence::choose` begins with `last_ != kSeal`, and `report` subtracts a `bool` from the slips. | Each has its reason now. |
| `take_batch` takes `extra`, and the gate's comments said that a step "is in". | `results`, and "complete". |
| In the transcripts, the first batch is number 2, a seat proposes 80 at 54, and 80 is decided at 84. | The stories say why. |
| `Sequencer` asks whether it has a `schedule_` in sixteen places, and `Egress` reaches through it to the gates and the budget. | Left. It needs one interface for the two rules of release, which is more than a rename. |
| `Schedule::on_tick` and `ReleaseGate::advance` are dense, and `jump_is_paid_` is set in four places. | Left. |
| `output_tick` is in `median.h`, and the ladder's arithmetic is in `common/model`, far from `Schedule`. | Left. The map now mentions the ladder. |

The simulator's fingerprint for 300 seeds was the same before and after.
