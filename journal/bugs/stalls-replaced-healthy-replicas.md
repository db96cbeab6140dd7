# Stalls replaced healthy replicas

Found by: a model that ran `everyday` and `churn` under stalls of 20 to 300 ms, and then read the rule for late seats.

**How it showed.** In a minute of stalls, 11 to 24 learners were begun for slow seats, and all were given up. One of them made another guest's healthy replica move, and cost a large guest its fourth.

**Cause.** After 30 s a storm has slow seats repaired again, and a seat needed to be slow for only 50 ms. Apart from that, a seat that had missed a tenth of one minute's deadlines counted as late for up to two minutes more, even if its stalls had long ceased.

**Fix.** In a storm a seat must have been slow for a second, as when its gateway is in doubt. A seat is late only if it has missed a deadline in the last 10 s.

**Test.** `Seats.AStormOfShortStallsBuildsNothingHoweverLongItLasts`, `DeadlineMeters.ASeatWhoseStallsHaveCeasedIsNotLate`

**Cost.** In a storm that has lasted 30 s, the build for a host that turns slow begins 0.95 s later. Dead and silent hosts are not affected.
