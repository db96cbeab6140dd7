# What a tenant may choose, and see

A tenant could lower a limit but not raise one, so a Go or JavaScript service that needed more memory had to be deployed by the operator. And it saw nothing of its
own traffic, because every counter that we had also [told of hosts](what-a-tenant-may-ask.md).

## Quotas

There are twelve kinds of limit, and each needs a field in etcd, a check, a flag and a line of a report. So each is one row of a table, and nothing else names it.

- **No running totals.** Sums are made from the guests at each check, which is one pass over them for each kind. Totals would have had to follow upgrades that are undone, rebuilds and new leaders.
- **The check is made twice**: before the module is stored, and again in the step that places the guest. With the first alone, deployments that arrive together all pass.
- **Twice the usual speed by default.** A faster clock lets a guest make its hosts late, but so does slow code, and [overruns](../docs/schedule.md#a-guest-that-its-hosts-cannot-run) already bound that.
  The attacks of `tercet leak` have not been measured at 1,664 mips.
- **Room for replacements** could have been a fixed share of the slots. But in a small cluster pairs of hosts run out long before slots do: 9 hosts are full at 12 guests, with 72 of their 108 slots free.
  So the controller puts the guest on its books for a moment, and asks the placement whether anybody has lost a last spare host.

## Usage

Statuses were easy, since the gateway sees each answer leave. The clock was not, since only replicas know it.

| way | why not, or why |
| --- | --- |
| In each replica's progress message | It would show how far that host had come, which is the side channel itself. |
| An output of its own, once a second | It would be voted and on the schedule. But a quiet guest would have to wake for it, which doubles the frames and syncs of one that gets a request a second. |
| A count in each reply | Chosen. It is about five bytes, and it is voted and released with the reply. Work between replies shows late. |

At 5,000 requests a second, `perf` found 0.07% of a gateway's time in the counting.

We left out latency. A client can measure its own, but a histogram of everybody's, kept by the gateway, would be a better instrument than any client has.

## The profile

Counting in the interpreter would have cost every guest something, or needed a second set of handlers. But a replica can already be stopped at any count without noticing,
so the profiler is a loop around `Replica::run`, and the interpreter gained one function that reads the stack.

A guest stops only at a branch, a call or a return, and just *after* it. Taken as it stands, the stack gives a leaf function with no loop to its caller, and the caller's work to the leaf. So the
sample goes by the step that stopped. `tests/tenant/thirds.c` is such a pair.
