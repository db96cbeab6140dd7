# The whole fleet at its limit

## The questions, written before the runs

A lost zone of 2,000 guests on 600 hosts took 10 s to repair, where the aim is 5. Our own machine is shared, and has no 14 quiet cores. So one borrowed machine of 32 cores first answers:

1. Where do the leader's thread and its commits spend a repair's time, and what does each change gain?

That machine has too few cores for the hosts' part of the repairs. So the same fleet runs on separate machines, with 200 starts and stops a minute. It first has a light load on about 70 small machines, and then a heavy one on about 190.

2. With a light load, how long does the zone take with and without those changes, and what is the limit then?
3. What is the highest rate that those machines carry, and what gives first beyond it?
4. At that rate, how long does a lost machine pause its guests, and is a lost zone repaired in 5 s?
5. Is every reply right, and checked?
