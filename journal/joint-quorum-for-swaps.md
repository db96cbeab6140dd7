# Seats change under a joint quorum, inside an epoch

## The problem

A swap turns seats A, B, C into A, B, N. The majorities {A, C} and {B, N} do not meet. The starting design
takes a new epoch for the swap, and until etcd records that the new seats have the log, a recovery must fence
both staying seats.

That rule does not fit with the rule for old disks. A counter-example, found on paper:

1. An input is saved on A and C. B has not got it yet.
2. etcd records the swap of C for N, which has not got it either.
3. The gateway dies, and A restarts with an old disk.
4. A has restarted, so the new gateway hears "all three": A, B and N. Both staying seats are among them.
   None has the input.

One disk was old, which is within the model, and an acknowledged input is lost. The only cure within that
design is to hear from C as well, and C is often being replaced because it is dead.

## Options

1. Keep the unsettled state, and wait for an operator if a staying seat restarts during it. A loss of power at
   that moment would then need an operator.
2. Settle *before* the swap. The gateway first requires two of the old seats and two of the new for everything.
   Once the new majority has the log, it asks for the swap, and etcd records it if nothing has changed since.

## The choice

Option 2. At every instant, all that is saved is on two of the seats that etcd names, so recovery has one
rule and no special state. It takes one etcd write fewer. The swap needs no new epoch, hence no new fence,
and so there is no moment at which the staying seats are not proposing. An epoch now means just one
thing: a gateway process's reign.

When the leaver is dead or silent, the joint quorum is A and B, who were the only majority anyway. If two seats are
lost under a living gateway, the same steps replace them one after the other.

## A second trap: medians that go back

Say batch 5 got proposals A 100, B 50, C 100, so its median is 100. N replaces C, and has been proposing
anchors all along. Batch 6 gets A 100, B 52, N 52, and the median goes back to 52. So a newcomer does not propose
until it is seated, and *every* admission, not only a newcomer's, raises the seat's proposals to the last decision.
A seat that comes back with an old disk would set the same trap.
