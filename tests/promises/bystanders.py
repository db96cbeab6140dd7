"""What goes on beside the load: an operator watches, guests come and go, an issuer takes calls."""

import http.server
import itertools
import json
import os
import re
import select
import threading
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path
from time import monotonic

from cluster import Cluster, wait_for
from record import Writer

STARVED_SECONDS = 0.35  # Half of the silence after which a gateway loses its guests.


def watch(cluster, guests, writer, stop):
    """Samples the status, and each guest's decisions in turn."""
    for name in itertools.cycle(guest.name for guest in guests):
        if stop.wait(0.15):
            return
        if status := cluster.status():
            writer.write("status", status | {"time": monotonic()})
        if batches := cluster.manage(f"/v1/guests/{name}/decisions"):
            writer.write("decisions", {"guest": name, "time": monotonic(), "batches": batches})


def _seconds_denied(pid: int | None) -> dict[str, float]:
    """By the kernel's count: how long each thread has waited for a CPU, and what was stolen of each CPU."""
    try:
        waits = {task.name: int((task / "schedstat").read_text().split()[1]) / 1e9
                 for task in Path(f"/proc/{pid}/task").iterdir()}
        cpus = {f"cpu{number}" for number in os.sched_getaffinity(pid)}
    except OSError:
        return {}
    return waits | {name: int(ticks[7]) / os.sysconf("SC_CLK_TCK")
                    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()) if name in cpus}


def watch_for_starvation(cluster: Cluster, writer: Writer, stop: threading.Event) -> None:
    """Records when the machine keeps a gateway from running, which is a fault like any pause.

    A gateway that sleeps, deadlocks or spins is not denied a CPU, so nothing here excuses it.
    """
    start, earlier = monotonic(), {}
    while not stop.wait(0.5):
        now = {gateway: _seconds_denied(cluster.pid(gateway)) for gateway in cluster.gateways}
        for gateway, before in earlier.items():
            denied = max((now[gateway].get(each, 0) - seconds for each, seconds in before.items()), default=0)
            if denied >= STARVED_SECONDS:
                writer.write("starved", {"gateway": gateway, "start": start, "end": monotonic(), "seconds": denied})
        start, earlier = monotonic(), now


def churn(cluster, random, writer, stop):
    """Deploys, calls and stops a guest, always under one name and with one key."""
    name = "visitor"
    while not stop.wait(0.2):
        options = []
        if random.random() < 0.3 and (status := cluster.status()) and status["guests"]:
            # Two hosts of another guest's: the rule must refuse them.
            taken = [each["host"] for each in random.choice(status["guests"])["replicas"]]
            options = ["--on", ",".join([*taken[:2], random.choice(status["hosts"])["id"]])]
        deployed = cluster.tercet("deploy", name, cluster.module("probe"), "--json", *options)
        if deployed.returncode == 0:
            guest = json.loads(deployed.stdout)
            call = urllib.request.Request(guest["url"] + "/", headers={"Idempotency-Key": "visit"})
            try:
                with urllib.request.urlopen(call, timeout=3) as reply:
                    writer.write("churn", {"time": monotonic(), "id": guest["id"],
                                           "replayed": "Idempotent-Replayed" in reply.headers,
                                           "seq": json.load(reply)["seq"]})
            except OSError:
                pass  # A fault came between.
            stop.wait(0.3)
        elif lost := re.search(r"tercet discard (\d+) --force", deployed.stderr):
            cluster.tercet("discard", lost[1], "--force")  # An etcd that went back has lost the last one.
        wait_for(lambda: cluster.stop(name) or stop.is_set(), 120)


def _has_hung_up(connection):
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))


@contextmanager
def issuer(writer):
    """Yields the origin of the server that the checkout guests call. It declines odd amounts.

    At /flaky it fails the first time that it sees a card. It marks its answer to a key that it has seen.
    """
    seen, keys, lock = set(), set(), threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            charge = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            card, key = charge["card"], self.headers["Idempotency-Key"]
            with lock:
                fails, is_replay = self.path == "/flaky" and card not in seen, key in keys
                seen.add(card)
                keys.add(key)
                writer.write("call", {"time": monotonic(), "card": card, "key": key,
                                      "hung_up": _has_hung_up(self.connection)})
            time.sleep(charge["amount"] / 10_000)  # So that faults find calls under way.
            self.send_response(500 if fails else 402 if charge["amount"] % 2 else 200)
            if is_replay:
                self.send_header("Idempotent-Replayed", "true")
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(self, *_):
            pass  # Gateways die in the middle of calls.

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()
