# Details of the schedule, and their reasons

[The schedule's page](../docs/schedule.md) and [that on gateways](../docs/architecture.md#guests-that-share-a-gateway) leave these out.

## The deadline

The brief asks that an output leave when its second copy arrives, and also that one slow host change nothing that a guest observes.
With raw arrivals the second fails: slowing one host turns the second of three copies into the later of two. So by default
a copy counts as *arriving* at its deadline, and the output leaves then. `--release at-once` keeps the raw arrival. It is quicker by
most of the deadline, it has no slips and no ladder, and **it has no bound**.

Every reply pays for a longer deadline, and a slip delays only a few. But guests that spend their slips stay on rungs, which is far worse. So **the deadline grows only while guests are in fact running into debt**:
a tenth of the tenants must have a guest that owes over 32 bits after three late steps or more, or 16 slips after as many.

How far it grows, and when it shrinks, is measured. Each gateway times the second copy of every step, which costs no slips.
A guest needs a deadline that only one step in thousands misses. That is too rare to measure, so it is estimated from the guest's last 256 steps: their median, plus three times the distance from there to their 99th percentile.
With a median of 7 ms and a percentile of 13.6, that is 26.8 ms. A quiet guest's last ten steps or more count too, and the slowest of them is carried further.

The leading controller takes the median of that over each tenant's guests, then over tenants, and then over the last five minutes. So one tenant cannot move it. It grows no further than the guests in debt need, and rounds up to one of sixteen values from 12 to 76 ms, which `tercet status` shows.
Running guests take a new deadline up on a tick, and that is a slip like any other.

A new cluster starts at 12 ms. It chooses again after 10, 20, 40, ... 640 s of load, and then every 400 s. In its first five minutes a cluster begins its choices afresh if it needs twice its deadline for ten seconds, as when its first real load comes. A need of over 76 ms is more likely a fault than the machines' pace, and is believed only after five minutes.
A guest's `grace` is at least twice the measured deadline, so that a short stall on noisy machines is a late step and nothing more.

To measure a new cluster before it has tenants, run `tercet bench` at the load that you expect. An idle probe would not do: the percentile grows with the load. `--deadline` fixes the value, for the cluster or for one guest.

## What counts as a slip

One event can be several slips, if each tells the guest something that the others did not:

| event | slips |
| --- | --- |
| Two hosts stall for less than `grace`, or are slow only in running the guest | One |
| They stall for longer | Two: the step is late, and so is the median. |
| They stall for 2 s | Four: there is a congestion too, and the median is so late as to count twice. |
| They are silent for 3 s, or go down | Two more: the quorum is lost, and returns. |
| One host is down for long, while inputs come | Up to four: a late step and a late save until the inputs are parked, a late median, and its long end when they are delivered. |
| A change of gateway | Two: the new gateway, and the tick on which it first seals. Most are excused. |

Clients that wait for a 202 add a late save to each stall of over 64 ms.

These are not slips, because the hosts have no say in what is seen of them:

- **A slow replica.** A seat's proposal speaks of how soon its host logs a batch, and not of how long the guest takes to run.
- **A late median while the guest is given no time**, if that lasts until the median. To the guest all such inputs come at the end of that time, ahead of its timeouts.
- **The guest's own backlog.** All replicas sample it at the same virtual times, and refusals begin and end on the schedule. So does the holding back of calls' results.
- **A gateway that is late** in releasing what came in time. That is outside the bound, and no rung would help it. It also [gives back](../docs/architecture.md#the-gateways-threads)
  the time by which it is late in sending a batch. But it cannot give back a tick that it has missed, so a starved gateway still costs its guests a few slips.
- **429 and 504.** They follow the clients' arrivals and the guest's rung.
- **Checkpoints, and the replacement of a slow seat.** The guest sees neither, unless it makes a step late.

Once a seat that was down votes again, the hold of a rung over 256 ms ends within 64 ms. If that cuts it short, it is one more slip. That happens at most once in 8 s.

## Excused slips

What no host or tenant can bring about adds nothing to the debt of slips. It shows in the slips by kind, but not in the count since the deployment.

- The change of gateway, when the last one has died, frozen or lost power, or when an operator stops it or moves the guest. That covers the first resumption, and the late medians of batches that were left undecided.
- The jump of the guest's clock after its gateway has been frozen for over 0.2 s.

A change is charged if hosts have deposed the gateway, if it cannot reach them, or if the guest is moved to even out loads.

## Keeping three seats on time

One host that stays up can decide a slip only in a step in which another is late. So a seat is [replaced](../docs/placement.md) if it is late against its peers: in one minute it missed over a tenth of the deadlines that two others met,
each time taking a quarter longer than they did, and it did so three times as often as any other seat. The guest does not see that. Seats that are all slow, or late in turn, stay.

## Why nothing finer than a slip shows

1. Given the clients' arrivals and the guest's program, all that is observed follows from the list of slips and the meter's debt. Each item of that list is
   a tick and one of the sizes in the table above. Three rules keep anything finer out:
   - The gateway looks at the hosts only on a tick, and charges a slip only on a tick that the list names or implies. A late median, for instance, is
     charged when its step leaves, since the moment at which the proposals came would show in the length of a hold.
   - A step is complete only when two replicas have *sent* all of it.
   - An entry that the hosts' pace brings about is invisible. A guest with work gets an entry on every tick anyway, and while its time is withheld no entry gives it any. Such a span has an entry at each end, and the guest runs right up to the first.

- **A young cluster's fresh starts** of its choices of deadline. Each more than doubles the deadline, and can tell its moment and six more choices: about 35 bits. It needs guests of a tenth of the tenants in debt, and the median tenant twice too slow, so one host can bring it about only where it seats guests of most tenants.
- **A change of gateway** tells more than its slips count, and those of one that is excused are not limited by the budget. The new gateway sets the guest's clock by the calendars, but by the seats' readings if those are over a second late. And
  it does not know of late medians whose steps had not left. Of slips that the old one had yet to log, those of its last ticks or of a time with no quorum, it hears from the leading controller, unless that is lost too.

## A gateway

- Before it seals a tick, the gateway reads all that had arrived by then. It reads for an eighth of a tick at most. Sockets are read in [fair shares](../docs/network.md), so what is still
  unread by then belongs to the guests that ask for more than their share.
- An input that arrived after the tick waits for the next, even if it has been read already.
- The kernel merges what waits unread in one socket, and keeps only the newest time. So the requests of a client that pipelines or uses HTTP/2 cannot all be dated. Those that cannot belong to a tick if
  their socket had something when the gateway began to read for that tick. That moment is drawn in secret, from the first sixteenth of the tick.
- Within a batch, requests are in the order in which their connections were accepted, and those of one connection in the order of their sending. The results of calls follow, in the order of their arrival.

- **In.** A request of over 4 KiB, with its head, waits for its turn before its body is read. A flood so stays in its own clients' sockets. If the turn is over 10 s away, the request
  gets 429 and its connection is closed. Smaller requests never wait behind large ones: the guest's rate limit bounds them. Requests that are for no guest of this gateway, or that lack
  the guest's token, have one allowance between them.
- **In, from calls.** The results of a guest's outbound calls have an allowance of their own, of the same size. A result waits at the gateway for its turn. A response of over 16 KiB is read on only
  while the gateway holds less than a second's allowance of that guest's results, or 8 MiB if that is more. The rest stay in their servers' sockets, and a call's timeout runs meanwhile.
  A response that fails while it is read on counts as 1 MiB, or as 16 if it had passed that. Results also wait while their guest [leaves 16 MiB of inputs unread](../docs/protocol.md).
- **Out.** Every reply, call and line of the log counts, and so does a reply that is repeated for a key. A guest that is beyond its allowance waits after the output, as if on a full pipe.
  It waits on its own clock, in all three replicas alike, so the excess never reaches the gateway.

Whatever is over 64 KiB is read, decrypted, encrypted and written in slices of that size, with a turn of the loop between them. On a tick, a batch of over 64 KiB is sealed after the other guests'
frames have left. A large batch can still hold up a neighbour's on the link to a host that they share. Two guests share at most one host, so the median hides that.

The gate is judged at the deadline itself, and a client thread then writes the reply at its place. A release waits only for the one callback that is running on that thread, and then runs to its end. That callback is a slice of somebody's bytes, or another guest's release. So a busy neighbour still shifts releases, by
tens or hundreds of microseconds. The draw is noise that hides such a shift: it makes the channel slow, and does not close it.

## The exact rules of holds, waits and bystanders

These are the rules of 0.4.0. The manual had them until it was rewritten, and a tenant or operator needs none of them.

- **A release** is at the start of the step, plus the deadline, the wait of the guest's rung, and its place in the tick.
- **The longest hold.** If a guest owes the meter over 16 bits, a charged slip of up to 512 ms is held for 4 s at once.
- **Lasting trouble.** If a charged slip follows a hold of 4 s within half a second, or comes with a quiet guest's next output, the guest keeps its rung. Every 4 s the gateway checks whether the second copies could do with two rungs less. Once they could, it drops the rung and the meter's own wait. That check can itself leak, so it is not made while the guest owes over 54 bits.
- **The meter's wait.** A new gateway starts from the least wait for the guest's debt. Any deadline beyond 12 ms counts towards that wait. The end of an overload or of a lasting trouble drops the wait until the next charge. Neither of those two applies to a debt of over 90 bits.
- **Deep debt with no bystanders.** A busy guest that waits 256 ms gets a deadline of at least 76 ms meanwhile.
- **Long work.** Replicas give notice of a long computation at fixed times of the guest's clock. They do so from format 5 on.
- **Bystanders.** A step is not judged until the quickest bystander has answered and a third of the deadline has passed. After a long wait the gateway allows half as long again, up to 64 ms, for the hosts' backlog.
