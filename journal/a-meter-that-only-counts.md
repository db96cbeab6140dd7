# A meter that only counts

## The problem

Each defence against one host has guessed why a second seat was late, and each attack has found another reason. A meter that charges only the tries with exactly one copy needs no reason.
But on a record of noisy machines, letting its debt lengthen the deadline raised the median guest's p99 from 38 ms to 54. Its rate should be chosen from real runs, so it first only counts.

## How it counts copies

| option | why, or why not |
| --- | --- |
| Two more `Frontier`s, for the first replica and the third, as in the prototype | Exact, but it triples that work for every entry and every report. |
| The open steps of `DeadlineMeter` | It forgets a step after 2 s, and has none for an undecided batch. |
| **Ask the three seats at each try** | Chosen. It costs a few comparisons a tick. |

The gate's own verdict says whether there were two. The seats' progress only tells none from one, and two from three.
A replica reports an undecided batch as executed once it has logged it, so the same question counts logs in that case.

A seat also counts as late if it lacks an entry that has no work in it. That makes some tries close that were not, and so errs towards more bits.

## What it leaves out

Late medians, congestions, cuts and new deadlines do not pass the meter. While a seat is down, a late try counts as having no copy. The count is not in the log, so it begins again with each gateway. All three must change before a bound is drawn from it.
