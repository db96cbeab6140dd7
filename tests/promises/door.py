"""Episodes about the way in: hops whose far end is lost, retries of what waits, HTTP/2's limit."""

import asyncio
import http.client
from itertools import cycle, islice

import aimed
from faults import seats

OWED_SECONDS = 0.5  # A retry joins an original that has been owed its reply for 200 ms.
MOST_JOINED = 16


def ask_for_health(faults):
    """As a load balancer would, at each gateway's client port."""
    def status(gateway):
        connection = http.client.HTTPConnection(faults.cluster.address, faults.port(gateway),
                                                timeout=30)
        try:
            connection.request("GET", "/health")
            return connection.getresponse().status
        except OSError:
            return None
        finally:
            connection.close()

    with faults.claim("healthy", []) as window:
        window["statuses"] = list(map(status, faults.cluster.gateways))


def owner_lost(how, faults):
    """With no controller to name another, the owner fails under requests that are passed to it.

    Half have no key. None is repeated, so the probe's count shows if a gateway sent one again.
    """
    async def offer(client, port, count):
        sending = []
        for _ in range(count):
            request = client.make(client.random.choice((None, client.uuid7())), "GET", "/",
                                  persistent=False)
            sending.append(asyncio.create_task(
                client.pipeline([request], port, http2=client.random.random() < 0.5)))
            await asyncio.sleep(client.random.uniform(0, 0.004))
        return sending

    async def play():
        async with aimed.own_probe(faults, "orphaned") as client:
            aimed.once_whole(faults, client)
            for port in map(faults.port, faults.cluster.gateways):
                while not (await client.send(*aimed.make(client, 1, persistent=False),
                                             gateway=port)).is_reply:
                    await asyncio.sleep(0.05)  # Until that gateway has heard of the guest.
            guest = faults.freeze_seats(client.guest.name)
            port = faults.port(faults.random.choice(
                [each for each in faults.cluster.gateways if each != guest["gateway"]]))
            with faults.claim("owner_is_lost", [guest["name"]]):
                sending = await offer(client, port, 40)
                getattr(faults, how)(guest["gateway"])
                await asyncio.gather(*sending, *await offer(client, port, 40))
            await asyncio.to_thread(faults.heal)

    asyncio.run(play())


def retries_join(faults):
    """While delivery pauses, a request is repeated far beyond the rate limit, at every gateway.

    A stranger sends the same with other credentials, and must not be given its reply.
    """
    async def play():
        async with aimed.own_probe(faults, "impatient", rate_limit=3) as client:
            guest, port = aimed.once_whole(faults, client)
            await client.insist(*aimed.make(client, 1), gateway=port)
            faults.pause(*faults.cluster.controllers)
            faults.kill(faults.random.choice(seats(guest)))
            await asyncio.sleep(0.5)
            with faults.claim("joins", [guest["name"]]):
                [request] = aimed.make(client, 1, verbatim=True, persistent=False)
            ports = map(faults.port, islice(cycle(faults.cluster.gateways), MOST_JOINED))
            sending = [asyncio.create_task(client.pipeline([request], port))]
            await asyncio.sleep(OWED_SECONDS)
            sending += [asyncio.create_task(client.pipeline([request], each)) for each in ports]
            stranger = client.make(request.key, "GET", "/", caller=1, verbatim=True)
            sending.append(asyncio.create_task(client.pipeline([stranger], port)))
            await asyncio.sleep(0.2)
            await asyncio.gather(asyncio.to_thread(faults.heal), *sending)
            await client.insist(stranger)

    asyncio.run(play())


def too_many_streams(faults):
    """While delivery pauses, requests are reset until the gateway refuses further streams.

    None is repeated, so the probe's count shows if a refused one was delivered.
    """
    async def play():
        async with aimed.own_probe(faults, "multiplexed") as client:
            guest, port = aimed.once_whole(faults, client)
            await client.pipeline(aimed.make(client, 1, persistent=False), port, http2=True)
            faults.pause(*faults.cluster.controllers)
            faults.kill(faults.random.choice(seats(guest)))
            for _ in range(3):
                await client.pipeline(aimed.make(client, 60, persistent=False), port, http2=True,
                                      patience=0.3)
            await asyncio.to_thread(faults.heal)

    asyncio.run(play())
