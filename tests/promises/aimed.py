"""Episodes that bring a probe of their own and are its only client, so as to time each request.

What they send goes into the record like the rest, and all the rules apply to it.
"""

import asyncio
import itertools
from collections.abc import Callable
from contextlib import asynccontextmanager
from dataclasses import asdict
from time import monotonic
from urllib.parse import urlsplit

from client import Client
from cluster import wait_for
from faults import RECOVERY_SECONDS, Stuck, is_whole, seats
from record import Guest

# Whether the gateway dies, and how many seats.
VICTIMS = {"gateway": (True, 0), "two-seats": (False, 2), "gateway-and-two-seats": (True, 2),
           "gateway-and-wiped-seat": (True, 1)}
TICK_SECONDS = 0.008
FULL_BATCH = 20
FLOOD_CONNECTIONS = 64
FLOOD_DEPTH = 128  # As many unanswered requests as a connection may have.
FLOOD_SECONDS = 4
EPISODE_SECONDS = 4 * RECOVERY_SECONDS

_numbers = itertools.count(1)


def client_of(faults, guest):
    """Puts the guest on record."""
    faults.writer.write("guest", asdict(guest))
    return Client(guest, [faults.nodes[each]["url"] for each in faults.cluster.gateways],
                  faults.cluster.folder.parent, faults.random)


@asynccontextmanager
async def own_guest(faults, kind, module, *options, **settings):
    """Yields its client."""
    guest = Guest(f"{kind}-{next(_numbers)}", module, 0, **settings)
    faults.cluster.deploy(guest, *options)
    client = client_of(faults, guest)
    try:
        async with asyncio.timeout(EPISODE_SECONDS) as client.deadline:
            yield client
    except TimeoutError:
        with faults.claim("recovers", [guest.name]) as window:
            window["recovered"] = False
        raise Stuck(faults.episode) from None
    finally:
        client.close()
    wait_for(lambda: faults.operate("stop", guest.name, "--yes"), 60)


def apart_from(client: Client, work: Callable[[], None]) -> None:
    """Does other episodes' work, whose time does not count against this guest's episode."""
    began = monotonic()
    work()
    client.deadline.reschedule(client.deadline.when() + monotonic() - began)


@asynccontextmanager
async def own_probe(faults, kind, *options, **settings):
    """Yields its client. A last request shows how many inputs the probe has taken in all."""
    async with own_guest(faults, kind, "probe", *options, **settings) as client:
        yield client
        await client.insist(*make(client, 1))


def make(client, count, **more):
    return [client.make(client.uuid7(), "GET", "/", **more) for _ in range(count)]


def once_whole(faults, client):
    """The probe's status, and its gateway's port."""
    def whole():
        guest = faults.cluster.manage(f"/v1/guests/{client.guest.name}")
        return guest and is_whole(guest) and guest

    with faults.claim("recovers", [client.guest.name]) as window:
        guest = wait_for(whole, RECOVERY_SECONDS)
        window["recovered"] = bool(guest)
    if not guest:
        raise Stuck(faults.episode)
    return guest, urlsplit(guest["url"]).port


async def _lone(client, port):
    """One request after a lull. Returns once it is confirmed, or somewhere on its way there."""
    await asyncio.sleep(client.random.uniform(0.05, 0.06))
    requests = make(client, 1)
    sending = asyncio.create_task(client.pipeline(requests, port, client.random.random() < 0.3))
    await asyncio.wait([sending], timeout=client.random.uniform(1, 4) * TICK_SECONDS)
    return requests, [sending]


async def _steady(client, port):
    """A full batch for every tick. Returns with the last few at each stage of their way."""
    requests, sending = [], []
    for _ in range(12):
        batch = make(client, FULL_BATCH)
        requests += batch
        sending.append(asyncio.create_task(
            client.pipeline(batch, port, client.random.random() < 0.3)))
        await asyncio.sleep(client.random.uniform(0.5, 1) * TICK_SECONDS)
    return requests, sending


def after_sealing(how, faults):
    """Nodes die within milliseconds of a batch's sealing, when it may be decided but not synced.

    Every request is then repeated. One that had a reply must get the same, with the same time.
    """
    async def play():
        with_gateway, seat_count = VICTIMS[how]
        async with own_probe(faults, "sealed") as client:
            for pace in (_lone, _steady):
                guest, port = once_whole(faults, client)
                hosts = faults.random.sample(seats(guest), seat_count)
                [earlier] = make(client, 1)
                await client.insist(earlier, gateway=port)
                requests, sending = await pace(client, port)
                faults.kill(*[guest["gateway"]] * with_gateway, *hosts)
                if "wiped" in how:
                    faults.spoil_disk(*hosts, "wiped")
                await asyncio.gather(asyncio.to_thread(faults.heal), *sending,
                                     *map(client.insist, [earlier, *requests]))

    asyncio.run(play())


async def flood(client, port, connections=FLOOD_CONNECTIONS, depth=FLOOD_DEPTH):
    """Returns a few of the requests that were refused."""
    async def on_one_connection():
        refused = []
        while monotonic() < until:
            requests = make(client, depth, persistent=False)
            exchanges = await client.pipeline(requests, port, client.random.random() < 0.1)
            refused += [each for each, exchange in zip(requests, exchanges) if exchange.denies]
        return refused[:2]

    until = monotonic() + FLOOD_SECONDS
    refused = await asyncio.gather(*(on_one_connection() for _ in range(connections)))
    return list(itertools.chain(*refused))


def overload(faults):
    """A gateway that is short of CPU is flooded, beside a quiet guest that it also serves.

    Few of the refused requests are repeated, so the probe's count shows if any was delivered.
    """
    async def play():
        gateway = faults.guests["till"]["gateway"]
        async with own_probe(faults, "flooded", "--gateway", gateway) as client:
            _, port = once_whole(faults, client)
            faults.inject(gateway, "--cpu", 95)
            with faults.claim("shed", [client.guest.name]), faults.claim("spared", ["till"]):
                refused = await flood(client, port)
            faults.heal()
            with faults.claim("spared", [client.guest.name]):
                await client.pipeline(make(client, FLOOD_DEPTH, persistent=False), port)
            await asyncio.gather(*map(client.insist, refused))

    asyncio.run(play())
