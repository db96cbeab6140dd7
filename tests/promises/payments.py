"""Episodes aimed at one payment: its log entry is spoiled, or a backup catches it unfinished."""

import asyncio
import json
from pathlib import Path

import aimed
import lifetime
from cluster import wait_for
from faults import all_seats, seats

LEDGER = {"ACCOUNTS": 10, "BALANCE": 20_000, "STATE_MIB": 1}
LARGEST_MAPPING = 2**27  # Larger ones are room for guests' memory.


def _flip(pid, text, at):
    """Flips one bit in each copy of a text in a process's memory, and counts the copies."""
    count = 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(address, 16) for address in span.split("-"))
            if not rights.startswith("rw") or end - start > LARGEST_MAPPING:
                continue
            memory.seek(start)
            content, place = memory.read(end - start), -1
            while (place := content.find(text, place + 1)) >= 0:
                memory.seek(start + place + at)
                memory.write(bytes([text[at] ^ 8]))
                count += 1
    return count


def flipped_log(faults):
    """A payment of 100 is saved on two seats, and on one of them turns into 900. The gateway dies."""
    async def play():
        async with aimed.own_guest(faults, "flipped", "payments", env=LEDGER) as client:
            guest = faults.freeze_seats(client.guest.name)
            port = faults.port(guest["gateway"])
            absent, spoiled, _ = faults.random.sample(seats(guest), 3)
            faults.kill(absent, *set(all_seats(guest)) - set(seats(guest)))  # So the 202 is of these two.
            faults.linger(0.5)  # Until its offers have run out, so that the payment has to wait.
            body = json.dumps({"from": 1, "to": 2, "amount": 100, "tag": client.random.getrandbits(50)})
            payment = client.make(client.uuid7(), "POST", "/transfer", body)
            await client.insist(payment, respond_async=True, gateway=port)
            faults.pause_fully(spoiled)
            try:
                copies = _flip(faults.cluster.pid(spoiled), body.encode(), body.index("100"))
                with faults.claim("flips", [guest["name"]]) as window:
                    window["copies"] = copies
            except PermissionError:
                print("    no bit was flipped: that needs the right to write a host's memory")
            faults.kill(guest["gateway"])
            faults.resume(spoiled, *faults.cluster.controllers)
            faults.linger(2)
            faults.heal()
            await client.insist(payment)
            await client.insist(client.make(client.uuid7(), "GET", "/balance/1"))

    asyncio.run(play())


def _review(cluster, name):
    """Answers a fork's calls until it can be released, and counts them."""
    answered = set()

    def release():
        for call in (cluster.manage(f"/v1/guests/{name}/calls") or {}).get("calls", []):
            answered.add(call["number"])
            cluster.tercet("calls", name, "--answer", call["number"], "--status", 200)
        return cluster.tercet("calls", name, "--accept-keys").returncode == 0

    wait_for(release, 120)
    return len(answered)


def restore_unfinished(whose_keys, faults):
    """A slow checkout has a queue of charges when it is backed up. It works that off, and is forked.

    The fork's gateway dies. Its tenant then answers each call that it holds, and it is given new charges.
    """
    env = {"ISSUER_URL": faults.issuer + "/", "TIMEOUT_MS": 60_000,
           "ATTEMPTS": 10 if whose_keys == "drawn" else 1}

    def charges(client, count):
        return [client.make(client.uuid7(), "POST", "/charge",
                            json.dumps({"card": client.random.getrandbits(50), "amount": 2}),
                            padding=20_000) for _ in range(count)]

    async def play():
        async with aimed.own_guest(faults, "queued", "checkout", "--mips", 1, "--allow-call",
                                   faults.issuer, "--idempotent-origin", faults.issuer,
                                   env=env) as client:
            guest, _ = aimed.once_whole(faults, client)
            path = faults.cluster.folder.parent / f"{guest['name']}.backup"
            queue = charges(client, 20)
            with faults.claim("computes", [guest["name"]]):
                await asyncio.gather(*(client.insist(each, respond_async=True) for each in queue))
                lifetime.back_up(faults, guest["name"], path)
                await asyncio.gather(*map(client.insist, queue + charges(client, 2)))
            await client.insist(client.make(client.uuid7(), "GET", "/approved"))
            with faults.claim("restores", [guest["name"]]) as window, \
                    lifetime.copy_of(faults, client.guest, path) as copy:
                view = wait_for(lambda: faults.cluster.manage(f"/v1/guests/{copy.guest.name}"), 60)
                faults.kill(view["gateway"])
                faults.heal()
                window["reviewed"] = _review(faults.cluster, copy.guest.name)
                await asyncio.gather(*map(copy.insist, charges(copy, 2)))

    asyncio.run(play())
