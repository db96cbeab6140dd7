# One slow host holds up a restarted gateway

Script: `slow-host-holds-up-a-restarted-gateway`

Found by: a model's check of [the mend of stale handovers](stale-clean-handover-loses-a-payment.md), which brought it. So it is new since 0.2.0.

**How it showed.** The only gateway was restarted while one host was 100, 300 or 450 ms away. Its first reply took 0.67, 1.55 or 2.2 s, where it had taken under 0.4 s. Nothing more was refused.

**Cause.** By reading: a handover that is over 0.9 s old no longer counts as clean. That decides both the wait for the third seat and whether the seats' states carry over.

**Mend.** Open, and none was tried. Only the wait need depend on that age. The bug that it replaced lost a payment.

**Test.** None but the script.
