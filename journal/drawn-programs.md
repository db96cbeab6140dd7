# Drawn programs

## The problem

Each test of rest, waiting commits and stored calls has one program that somebody thought of. The lost bookings of earlier releases came from programs that nobody had.

## The story

`drawn-programs` in the simulator draws handlers from calls, sleeps, queues, tickers, locks and large commits, and has them meet upgrades, full stores, restores and faults of nodes. No card may pay twice, and each charge must be booked once.

On code that had stored calls but not the rules of rest, 7 of 30 seeds failed. In six an upgrade took over from an endless ticker, and in one a charge was never booked, which we did not trace. With those rules, the 100 seeds that CI runs pass. No more have been run.
