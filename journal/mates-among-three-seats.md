# Zone mates among three seats

Two seats of one zone could save an input alone, whenever a guest had three seats in two zones. Two outside checks each lost 20 of 30 confirmed payments that way.

| option | outcome |
| --- | --- |
| Never let a replacement share a zone | Every guest would pause for as long as a zone is away. Not built. |
| Replace a dead seat of four by a learner | It does nothing for an outage. Kept for format 4, whose nodes call a record with mates among three seats damaged. |
| Name mates among any seats | Chosen, for clusters of three zones. With two, its cost would never end. |

The first guess was that naming them would be all. Reading the users of `Quorum` showed three more needs.

- Four seats in two zones are two pairs, and only one was named. `MatesByZone` has both.
- A learner in the zone of all living seats could never be seated. The old way out was to drop the mates, which is the bug. So placement shuns that zone.
- If the lone seat diverges, no quorum can outvote it, since each has it. So a majority of mates convicts it, though it releases nothing.

## The cost

The lone seat is in every quorum. Its host alone can make a reply late, and the meter counts every answer as close. If it dies, outputs wait for its replacement too:
`lone-seat-fails` allows that 2 s, and passes 60 seeds. With hosts in only one zone of three, a guest waits. The change in latency on real machines has not been measured.
