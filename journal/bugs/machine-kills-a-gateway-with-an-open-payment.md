# `tercet machine` killed a gateway with an open payment

Script: `machine-kills-a-gateway-with-an-open-payment`

Found by: a model's outside check of the code against outside specifications.

**How it showed.** A bank approved after 15 s, and the guest got status 0.

**Cause.** Every node got SIGKILL 10 s after SIGTERM.

**Mend.** Gateways get 80 s, from `tercet down` too. The machine restarts its other nodes meanwhile.

**Test.** `PlannedSteps.a_machine_lets_its_gateway_await_a_slow_call`

**Cost.** A gateway that hangs takes that long to stop.
