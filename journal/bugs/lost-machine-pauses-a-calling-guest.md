# A lost machine left a guest that makes calls without a reply for 2.5 s

Script: `lost-machine-pauses-a-calling-guest`

Found by: the check of the promises on commit e43d575a

**How it showed.** A machine with the leaders of the controllers and of etcd was lost. Delivery resumed after 0.8 s, yet some clients waited 2.1 to 2.5 s.

**The cause.** The pause is a slip, which ends on a rung of 768 or 1,024 ms. A guest that owes many slips kept that for up to 8 s, and each of a request's calls waited it out again, as did its reply.

**The mend.** A hold is there for hosts that stay late, and a seat that has been replaced does not. So when three seats vote again, the hold of a rung over 256 ms ends after 64 ms. That shows what the slip was for, so it is charged as a second one, and the bound stands.
It is done at most once in 8 s, so that a seat which comes and goes cannot spend the budget, and only while 12 slips of the burst are left.

**The tests.** `LadderOfADebtor.*`.

**The cost.** One slip more for a pause of over a quarter of a second, for a guest that owes enough to keep the rung.
