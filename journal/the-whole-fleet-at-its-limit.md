# The whole fleet at its limit

## The questions, written before the runs

A lost zone of 2,000 guests on 600 hosts took 10 s to repair, where the aim is 5. Our own machine is shared, and has no 14 quiet cores. So one borrowed machine of 32 cores first answers:

1. Where do the leader's thread and its commits spend a repair's time, and what does each change gain?

Then the same fleet runs on separate machines, with 200 starts and stops a minute.

2. What is the highest rate that those machines carry, and what gives first beyond it?
3. At that rate, how long does a lost machine pause its guests, and is a lost zone repaired in 5 s?
4. Is every reply right, and checked?
