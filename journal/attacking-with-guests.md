# Attacking with guests, and bounding what is found

## The problem

`tercet leak` injected faults, listened passively, and reported the guest's clock at chance. An outside attack with ordinary guests then read that
clock at 2.9 bit/s and the replies at 15, so the instrument was too weak to judge a defence. Its figure was also the wrong one for a defence by rare slips. A slip in one
1 of fifty is only 51% decoded, which as a binary channel is 0.014 bit/s at 50 symbols a second. It really carries 0.5.

## What was chosen

- **Receivers that steer.** A burst of cache misses in each symbol grows or shrinks by 2% according to whether its reply, or the next delivery, was late.
  The receiver needs to know nothing of `grace` or the deadline, so the same attack finds the threshold of any design.
- **Mutual information, not accuracy**, between the bit and the decoder's evidence in seven fixed grades. A few sure guesses get a grade of their own. A test holds the example above.
- **Independent bits.** Rounds of five 1s and five 0s cancelled drift, but each bit told of its neighbours, and a decoder that sees the symbols on either side could use that.
- **Folds from all over the trial, each trained on the earlier folds.** Training on the past alone never scores the start, where a budget of slips is spent.
  Cross-validation scores everything, but its guesses depend on each other, and the bounds would be too narrow.
- **The bound does not depend on the symbols' length**, only on the trial's. With nothing to find, the worst of 13 decodings in two minutes was bounded at 0.10 to 0.18 bit/s.
  Hence six minutes, and a cluster for each attack.
- **The sender's client does the same for a 0 as for a 1**, towards a decoy, since it shares a machine with the receiver's.

## The decoder

Debian's `libxgboost0` is 5 MB and brings OpenMP, and every node would load it, since Tercet is one program. Ours is 110 lines, after a lasso.
It was compared with XGBoost 1.7 on the same features and folds, from two one-minute trials on a busy machine. Figures are bit/s.

| | a weak leak: together, (c), (g), (h) | a strong one: together, (c), (g), (b) |
| --- | --- | --- |
| XGBoost's defaults | 0.23, 0.30, 0.16, 0.16 | 17.1, 14.2, 16.5, 5.3 |
| XGBoost, 200 trees of depth 3 at a rate of 0.05 | 0.39, 0.57, 0.52, 0.29 | 18.7, 13.0, 17.9, 6.3 |
| ours at first: 80 bins, 120 trees at 0.15 | 0.90, 0.79, 0.83, 0.82 | 15.7, 10.0, 15.4, 5.7 |
| ours now: 200 bins, 210 trees at 0.07 | 0.85, 0.67, 0.88, 0.80 | 17.4, 10.9, 17.1, 6.3 |

So it is better where leaks are faint, which is where a bound is decided, and up to a quarter worse where they are plain. It was the best of 17 settings on
these same readings, which flatters it a little.

## What it found at 1633007

Each attack had six virtual machines of its own, with hosts of one core and round trips of about 2 ms. Each trial ran once, for one to two minutes.
Figures are the share decoded, and bit/s with its upper bound. `hold` was 10 ms. The senders of large bodies then sent as fast as they were answered.

| sender | one copy: together | second copy: (a) | together | its best minute | scheduled: (a) | together |
| --- | --- | --- | --- | --- | --- | --- |
| `apart` | | 50%, 0.00 (0.02) | 50%, 0.00 (0.08) | 0.00 (0.25) | 51%, 0.00 (0.06) | 52%, 0.01 (0.10) |
| `apart-bodies` | | 54%, 0.02 (0.11) | 52%, 0.00 (0.07) | 0.00 (0.25) | 53%, 0.00 (0.06) | 44%, 0.04 (0.16) |
| `reply-edge` | 99% | 51%, 0.00 (0.04) | 72%, 3.17 (3.78) | 4.55 (5.66) | 51%, 0.00 (0.06) | 52%, 0.05 (0.17) |
| `short-symbols` | 95% | 51%, 0.00 (0.04) | 56%, 0.47 (0.86) | 0.92 (1.55) | 50%, 0.00 (0.03) | 50%, 0.01 (0.11) |
| `clock-edge` | 99% | 59%, 0.30 (0.54) | 62%, 0.89 (1.24) | 1.33 (1.92) | 51%, 0.00 (0.03) | 56%, 0.18 (0.36) |
| `thrifty` | 99% | 51%, 0.00 (0.06) | 50%, 0.00 (0.10) | 0.05 (0.33) | 49%, 0.00 (0.04) | 52%, 0.02 (0.13) |
| `slow-symbols` | 95% | 52%, 0.00 (0.03) | 56%, 0.00 (0.07) | 0.02 (0.17) | 46%, 0.00 (0.05) | 60%, 0.01 (0.11) |
| `neighbour` | 98% | 50%, 0.00 (0.02) | 52%, 0.00 (0.10) | 0.02 (0.20) | 51%, 0.00 (0.03) | 48%, 0.00 (0.09) |
| `large-bodies` | 95% | 53%, 0.02 (0.12) | 64%, 0.39 (0.63) | 0.53 (1.00) | 50%, 0.00 (0.08) | 59%, 0.10 (0.28) |
| `call-chains` | 99% | 52%, 0.00 (0.11) | 60%, 0.61 (1.04) | 0.61 (1.04) | 54%, 0.05 (0.23) | 50%, 0.00 (0.17) |
| `second-guest` | | 51%, 0.00 (0.08) | 90%, 10.80 (12.00) | 12.24 (13.87) | 52%, 0.12 (0.30) | 79%, 5.77 (6.82) |
| `second-guest-short` | | 53%, 0.09 (0.24) | 81%, 19.13 (23.71) | 28.47 (31.43) | 50%, 0.00 (0.05) | 54%, 0.69 (1.01) |
| `second-guest-clock` | | 80%, 4.30 (5.18) | 91%, 8.13 (9.13) | 8.17 (9.70) | 81%, 4.11 (4.85) | 88%, 7.05 (8.00) |
| `second-guest-sparse` | | 38%, 0.02 (0.13) | 67%, 0.14 (0.35) | 0.30 (0.60) | 45%, 0.01 (0.11) | 42%, 0.04 (0.19) |
| `second-guest-bodies` | | 52%, 0.00 (0.05) | 72%, 1.03 (1.44) | 1.37 (2.20) | 54%, 0.01 (0.09) | 55%, 0.02 (0.15) |
| `same-gateway` | | 94%, 8.27 (9.29) | 96%, 9.20 (10.27) | 9.43 (11.10) | 98%, 9.92 (11.02) | 98%, 10.06 (11.10) |
| `same-gateway-requests` | | 50%, 0.00 (0.06) | 59%, 0.74 (1.17) | 1.24 (1.98) | 50%, 0.00 (0.03) | 56%, 0.26 (0.54) |

`innocent` had not finished when the machines were needed again. No channel of the two controls was beyond chance. A plain 404 read `same-gateway` at 10 bit/s, with no guest at all.

With a second host loaded, this is within a factor of about two of the outside attack. Through one host it is five to ten times less, and with scheduled release 0.2 bit/s against 1.0. The outside figures were the best of three clusters,
and the leak through one host is the difference between the other two, so it depends on the machines.

## What went wrong

- **The first senders were too strong.** One that computed for 55% of each symbol left the shared host behind for 0s too. With 22% the guest's clock went from 53% decoded to 63%.
  The receiver's burst was moved later in the symbol at the same time.
- **Symbols of 20 ms cannot reach a deadline of 10 ms** without saturating the hosts: 50% decoded, against 65% with symbols of 60 ms.
- **The receiver took its own backlog for normal**, since it measured lateness against recent replies, and steered itself to replies that took a second. What is usual now rises
  only when replies are all equally late.
- **The instrument's own traffic saturated a gateway of one core** at 1,000 requests a second of each kind. It sends 400 beside a guest, and the gateway has two cores.

## Not explained

Once misses were charged for and release was scheduled, one copy was decoded at only 70% to 86% together against the senders that miss the cache. It was still 92% to 95% against large bodies and payments.
The sender is subject to the schedule too: on one busy machine it had used 61 slips within ten seconds. Reports now give its rung, but the cause was not isolated then. [It was the hosts' short slices](attacking-the-schedule.md).

With `neighbour`, a new connection to the receiver's gateway was decoded at 60% (0.24 bit/s), also against one copy. That may be the client's own machine, although `apart-bodies` did not show it.
