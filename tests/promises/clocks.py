"""Episodes about time: calendars that are wrong, and a guest that cannot keep its schedule."""

import asyncio
from time import monotonic

import aimed
from cluster import MACHINES, wait_for
from faults import RECOVERY_SECONDS, seats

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


def ladder(faults):
    """A probe with no budget is made to slip, loses its gateway, and is left to come down."""
    def view(name):
        return wait_for(lambda: faults.cluster.manage(f"/v1/guests/{name}"), RECOVERY_SECONDS)

    async def ask(client, until):
        while not until.is_set():
            await client.insist(*aimed.make(client, 1))

    def climb(name):
        for _ in range(30):
            guest = view(name)
            if guest["rung"] >= 5:
                return True
            faults.pause(*seats(guest)[:2])
            faults.linger(0.2)  # Longer than the longest deadline and the wait of rung 4.
            faults.resume(*seats(guest)[:2])
            faults.linger(0.25)
        return False

    def under_new_gateway(name, epoch):
        guest = view(name)
        return guest["epoch"] > epoch and guest["state"] == "serving" and guest

    def drive(name):
        with faults.claim("climbs", [name]) as window:
            window["climbed"] = climb(name)
            before = view(name)
            faults.kill(before["gateway"])
            after = wait_for(lambda: under_new_gateway(name, before["epoch"]), RECOVERY_SECONDS)
            # The stall was one slip at least, so the rung is held for a refill at least.
            took = monotonic() - window["start"]
            window["kept"] = bool(after) and (after["rung"] >= 5 or took > SLIP_REFILL)
            faults.heal()
            window["descended"] = bool(wait_for(lambda: view(name)["rung"] == 0, RECOVERY_SECONDS))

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
