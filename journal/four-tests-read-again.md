# Four tests, read again

Four fault tests had been replaced, found weaker, and tightened, in 92e7dd6 and c230765. Someone who wrote none of that compared each with the test that it replaced, and planted a fault that the first would have caught.

| test | the planted fault | as tightened | now |
| --- | --- | --- | --- |
| An intruder moves no bystander | The gateway calls a healthy seat slow for 30 entries | 0 of 100 seeds failed | 53 fail. The host's own records must show that it lagged. |
| No node stops unasked | A revoked node aborts just after it has logged why it stops | passed | fails. Its last line must be the command's error. |
| The backlog is sampled in skipped time | A skip takes only its last sample | passed, since every sample was empty | fails. A backlog fills during the skip. |
| A shed request that is delivered is caught | The rule allows one delivery too many, or counts shed requests as possible | the forgery goes uncaught in both, which fails the run | unchanged |

The first three had the same flaw: the evidence for an exception came from the thing under test, or could not tell the fault from health.

## What 20,000 seeds then found

`make test` runs 100 seeds of `hostile-host`. In 20,000, three failed. The two that we tried also fail at 9deb3af.

- **Seeds 10125 and 17794 were a bug.** The intruder said that an idle guest's backlog was full. The schedule took samples from one seat, and refused all requests from then on.
  So the guest never ran again, and no truer sample came, even after the intruder's seat was replaced. A sample now needs a second witness.
  Honest seats always agree, and 1,100 seeds of other stories ran the same to the bit.
- **Seed 4617 was the test's mistake.** A seat of the bystander was slow, and the controller chose the intruder's host to replace it. That host is then rightly told of the guest.
