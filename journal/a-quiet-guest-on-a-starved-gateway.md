# A quiet guest on a starved gateway (K45)

Still open, and now traced in part.

`tests/promises/run.py --long --timed --seed 324892901` ran once, with only `overload`, both `quiet_beside_flood` and the three `rotation` episodes, on eight cores of a machine at a load of 90. `sheds` and `rotation-fails-nothing` held. `quiet-hardly-waits` broke in both episodes.

The record shows where the quiet guest waits. Beside the deep flood, most of its tries on a connection that it already had took 0.1 to 0.4 s. Those that had to dial took a second or more, and 37 of 75 never got as far as sending.

That gateway ran for 1 ms in each 20, and still answered about 4,000 requests a second. Each try that times out costs its client a connection, so all guests together dialled it 3,250 times in 10 s. Only 75 of those were the flood's. Until a connection's first request, the gateway cannot tell whose it is, so all of them share one line.

No mend was built. More time for that line would come out of the requests', whose timeouts make the dials. A line for each name in TLS's greeting would help only guests with a host name of their own.
