"""Episodes about too much: a guest too large to copy, hosts that are full, clients that give up."""

import asyncio
import json
from contextlib import contextmanager

import aimed
import sharing
from checks.schedule import ALLOWANCE_RUNG
from cluster import wait_for
from faults import RECOVERY_SECONDS, Stuck, is_whole, seats
from workload import Payments

LARGE_STATE_MIB = 200
OVERLOAD_RATE = 250  # Each request is about a millisecond's work, and the hosts get a tenth of a core.
LIFT_SECONDS = 3 + 8  # A limit goes in 3 s, and a rung is held for 8 at most.


def _view(faults, name):
    return wait_for(lambda: faults.cluster.manage(f"/v1/guests/{name}"), RECOVERY_SECONDS)


def _once_settled(faults, name):
    """The guest's status once it is whole, and has a standby unless no host can be one."""
    def settled():
        guest = faults.cluster.manage(f"/v1/guests/{name}")
        return guest and is_whole(guest) and guest["standby_state"] in ("ready", "no-host") and guest

    with faults.claim("recovers", [name]) as window:
        guest = wait_for(settled, RECOVERY_SECONDS)
        window["recovered"] = bool(guest)
    if not guest:
        raise Stuck(faults.episode)
    faults.note(name, "standby", guest["standby_state"], guest["standby"])
    return guest


@contextmanager
def _large_lodger(faults, state_mib):
    with sharing.lodgers(faults, 1, "--memory-mib", 256, rate=150, state_mib=state_mib) as [name]:
        faults.linger(1)
        yield name
        faults.heal()


def four_seats_stranded(faults):
    """As `stranded`: two of four seats decide nothing, and one saves nothing."""
    with _large_lodger(faults, state_mib=1) as name:
        _once_settled(faults, name)
        guest = faults.freeze_seats(name)
        hosts = seats(guest) + [guest["standby"]] * bool(guest["standby"])
        _, second, *first = faults.random.sample(hosts, len(hosts))
        faults.kill(*first)
        faults.linger(0.5)
        with faults.claim("delivers_nothing", [name]):
            faults.linger(1)
            faults.pause_fully(second)
            faults.linger(0.2)
            with faults.claim("saves_nothing", [name]):
                faults.linger(1)


def large_guest(how, faults):
    """It loses a seat, perhaps with its gateway, and then the standby that took that seat."""
    strike = faults.pause if how == "pause" else faults.kill
    with _large_lodger(faults, LARGE_STATE_MIB) as name:
        standby = None
        for _ in range(2):
            guest = _once_settled(faults, name)
            victim = standby if standby in seats(guest) else faults.seat(guest)
            standby = guest["standby"] if guest["standby_state"] == "ready" else None
            promised = [name] * bool(standby)
            with faults.claim("short_pause", promised), faults.claim("steps_in", promised) as window:
                strike(victim, *[guest["gateway"]] * (how == "with-gateway"))
                faults.linger(3.5)
                after = _view(faults, name)
                fourth = [after["standby"]] * (after["seats"] == 4 and after["standby_state"] == "ready")
                window.update(standby=standby, seats=seats(after) + fourth)
            faults.heal()


def spoiled_standby(how, faults):
    """It is called on while its disk is old or its memory wrong, and must mend first."""
    with _large_lodger(faults, state_mib=32) as name:
        guest = _once_settled(faults, name)
        if not (standby := guest["standby"]):
            return
        if how == "flipped":
            faults.inject(standby, "--corrupt", name)
        else:
            faults.keep_disk(standby)
            faults.linger(2)
            faults.kill(*faults.cluster.nodes)
            faults.spoil_disk(standby, how)
            faults.restart()
            faults.await_restarts()
        faults.kill(faults.seat(guest), guest["gateway"])
        faults.linger(3)
        faults.heal()
        _once_settled(faults, name)


def overloaded_hosts(how, faults):
    """All three seats have too little CPU for a probe's load. Then a node may die as well.

    No request is repeated, so the probe's count shows if a refused one was delivered.
    """
    def drive(name, load):
        guest = _view(faults, name)
        for host in seats(guest):
            faults.inject(host, "--cpu", 90)
        with faults.claim("shed", [name]), faults.claim("is_cut", [name]) as window:
            faults.linger(5)
            window["kinds"] = [each["kind"] for each in _view(faults, name)["slips_by_kind"]]
        if how != "alone":
            faults.kill(guest["gateway"] if how == "gateway" else faults.seat(guest))
            faults.linger(3)
        load["rate"] = OVERLOAD_RATE / 25
        faults.heal()
        with faults.claim("lets_go", [name]) as window:
            window["let_go"] = bool(wait_for(
                lambda: _view(faults, name)["rung"] < ALLOWANCE_RUNG, LIFT_SECONDS))
        with faults.claim("spared", [name]):
            faults.linger(1)

    async def play():
        async with aimed.own_probe(faults, "toiling", "--env", "WORK=2000000") as client:
            aimed.once_whole(faults, client)
            await client.insist(*aimed.make(client, 1))
            load = {"rate": OVERLOAD_RATE}
            driving = asyncio.create_task(asyncio.to_thread(drive, client.guest.name, load))
            asking = []
            while not driving.done():
                for request in aimed.make(client, max(1, int(load["rate"] / 50)), persistent=False):
                    asking.append(asyncio.create_task(client.send(request, patience=8)))
                await asyncio.sleep(max(0.02, 1 / load["rate"]))
            await asyncio.gather(driving, *asking)

    asyncio.run(play())


def clients_give_up(how, faults):
    """While nothing can be sealed, clients close their side, and some try at another gateway.

    They still read the answer. Each request has a marker, which tells if a withdrawn one was
    delivered, or if its withdrawal lost or doubled a retry that had joined it.
    """
    async def give_up(payments):
        client, random, marker = payments.client, payments.random, payments.free_markers.popleft()
        payments.spent_markers.append(marker)
        first, second = random.sample(list(map(faults.port, faults.cluster.gateways)), 2)
        then = random.choice(("nothing", "give up again", "insist"))
        body = json.dumps({"from": marker, "to": marker + 1, "amount": 1})
        request = client.make(payments.key(), "POST", "/transfer", body, marker=marker,
                              verbatim=True, persistent=then == "insist")
        original = asyncio.create_task(client.abandon(request, first, random.uniform(0, 0.6)))
        await asyncio.sleep(random.uniform(0.15, 0.5))
        if then == "insist":
            await client.insist(request, gateway=second)
        elif then == "give up again":
            await client.abandon(request, second, random.uniform(0, 0.6))
        await original

    def drive(guest):
        if how == "gateway":
            faults.kill(guest["gateway"])
        else:
            faults.kill(*faults.random.sample(seats(guest), 2))
        with faults.claim("withdraws", [guest["name"]]):
            faults.linger(1.5)
        faults.heal()

    async def play():
        ledger = {"ACCOUNTS": 4_000, "BALANCE": 20_000, "STATE_MIB": 1}
        async with aimed.own_guest(faults, "deserted", "payments", env=ledger) as client:
            aimed.once_whole(faults, client)
            payments = Payments(client)
            await client.race(payments.new_request())  # So every gateway has heard of the guest.
            guest = faults.freeze_seats(client.guest.name)
            driving = asyncio.create_task(asyncio.to_thread(drive, guest))
            asking = []
            while not driving.done() and payments.free_markers:
                asking.append(asyncio.create_task(give_up(payments)))
                await asyncio.sleep(0.01)
            await asyncio.gather(driving, *asking)
            await payments.close()

    asyncio.run(play())
