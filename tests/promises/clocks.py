"""Episodes about time: calendars that are wrong, and a guest that cannot keep its schedule."""

import asyncio
from time import monotonic

import aimed
from checks.schedule import STATUS_AGE, WAITS_MS
from cluster import MACHINES, wait_for
from faults import HIGH_RUNG, RECOVERY_SECONDS, seats

DAY = 86_400
SLIP_BURST = 0  # So it keeps its rung until it owes nothing.
SLIP_REFILL = 3  # In seconds.


def one_wrong_calendar(how, faults):
    """A guest is moved to a gateway on that machine, which then dies. So does the next one."""
    gateway = faults.random.choice(faults.cluster.gateways)
    machine = faults.nodes[gateway]["machine"]
    hosts = [name for name, node in faults.nodes.items() if node["machine"] == machine]
    name = faults.random.choice(faults.seated_on(hosts, 1) or faults.names)
    with faults.short_pause():
        faults.step_calendars([machine], faults.random.randint(2, 400) * DAY
                              * (1 if how == "ahead" else -1))
        faults.linger(1)
        wait_for(lambda: faults.operate("move", name, gateway), 60)
        faults.linger(2)
        faults.kill(gateway)
        faults.linger(2)
        faults.heal()
    faults.kill(*faults.cluster.nodes)
    faults.heal()
    faults.step_calendars([machine], 0)


def calendar_stepped_in_a_pause(faults):
    """What waits in a machine's sockets meanwhile bears stamps that now seem days old, or to come."""
    gateway = faults.guests["busy"]["gateway"]
    machine = faults.nodes[gateway]["machine"]
    nodes = [name for name, node in faults.nodes.items() if node["machine"] == machine]
    with faults.short_pause():
        for days in (faults.random.randint(2, 400), 0):
            faults.pause(*nodes)
            faults.linger(0.05)
            faults.step_calendars([machine], days * DAY)
            faults.resume(*nodes)
            faults.linger(2)


def all_calendars_wrong(faults):
    """They outvote the truth, through a blackout too. Fresh UUIDv7s may be refused meanwhile."""
    with faults.claim("calendar_is_wrong"):
        faults.step_calendars(MACHINES, faults.random.randint(2, 400) * DAY)
        faults.linger(2)
        faults.kill(*faults.cluster.nodes)
        faults.heal()
        faults.step_calendars(MACHINES, 0)
        faults.linger(3)


def _view(faults, name):
    return wait_for(lambda: faults.cluster.manage(f"/v1/guests/{name}"), RECOVERY_SECONDS)


def _climb(faults, name, rung, stall):
    """Stalls two seats, for so many seconds at a time. Tells whether the guest got to the rung."""
    for _ in range(30):
        guest = _view(faults, name)
        if guest["rung"] >= rung:
            return True
        faults.pause(*seats(guest)[:2])
        faults.linger(stall)
        faults.resume(*seats(guest)[:2])
        faults.linger(0.25)
    return False


def _lose_gateway(faults, before):
    """The guest's status once it serves under another, or None."""
    def under_new_gateway():
        guest = _view(faults, before["name"])
        return guest["epoch"] > before["epoch"] and guest["state"] == "serving" and guest

    faults.kill(before["gateway"])
    return wait_for(under_new_gateway, RECOVERY_SECONDS)


def ladder(faults):
    """A probe with no budget is made to slip, loses its gateway, and is left to come down."""
    async def ask(client, until):
        while not until.is_set():
            await client.insist(*aimed.make(client, 1))

    def holds_rung_5(name):
        """A rung outlives a gateway once its slip has ended, and the log has that. One reply shows each.

        The guest climbs again only if it has reached the rung, and left it during those replies.
        """
        for _ in range(3):
            # The stall is longer than the longest deadline and the wait of rung 4.
            if not _climb(faults, name, rung=5, stall=0.2):
                return False
            faults.await_answers([name], "reply", monotonic())
            faults.await_answers([name], "reply", monotonic())
            if _view(faults, name)["rung"] >= 5:
                return True
        return False

    def drive(name):
        with faults.claim("climbs", [name]) as window:
            window["climbed"] = holds_rung_5(name)
            seen, before = monotonic(), _view(faults, name)
            after = _lose_gateway(faults, before)
            may_have_paid = monotonic() - seen + STATUS_AGE > before["debt_s"]
            window["kept"] = bool(after) and (after["rung"] >= 5 or may_have_paid)
            faults.heal()
            window["descended"] = bool(wait_for(
                lambda: (now := _view(faults, name))["rung"] == now["least_rung"], RECOVERY_SECONDS))

    async def play():
        async with aimed.own_probe(faults, "climber", slip_burst=SLIP_BURST,
                                   slip_refill=SLIP_REFILL) as client:
            aimed.once_whole(faults, client)
            done = asyncio.Event()
            asking = asyncio.create_task(ask(client, done))
            await asyncio.to_thread(drive, client.guest.name)
            done.set()
            await asking

    asyncio.run(play())


def gateway_lost_on_a_high_rung(faults):
    """The new gateway waits the rung out again. The pause may be longer by that, and no more."""
    def drive(name):
        with faults.claim("climbs_high", [name]) as window:
            window["climbed"] = _climb(faults, name, HIGH_RUNG, stall=0.4)
        faults.heal()
        before = _view(faults, name)
        with faults.claim("short_pause", [name]) as window:
            window["rung_wait"] = WAITS_MS[before["rung"]] / 1000
            _lose_gateway(faults, before)
            faults.linger(3 + window["rung_wait"])  # So that too long a pause fits in the window.

    async def play():
        async with aimed.own_probe(faults, "perched", slip_burst=SLIP_BURST,
                                   slip_refill=2 * SLIP_REFILL) as client:
            aimed.once_whole(faults, client)
            driving = asyncio.create_task(asyncio.to_thread(drive, client.guest.name))
            asking = []
            while not driving.done():  # A pause is timed from a request, so none waits for the last.
                asking.append(asyncio.create_task(client.insist(*aimed.make(client, 1))))
                await asyncio.sleep(0.05)
            await asyncio.gather(driving, *asking)

    asyncio.run(play())
