"""One run: starts a cluster, loads it, puts it through episodes, and leaves a record."""

import multiprocessing
import threading
import time
from dataclasses import asdict
from random import Random

import bystanders
import episodes
import workload
from cluster import Cluster, wait_for
from faults import Faults, Stuck
from record import Guest, Writer


def _guests(rate, issuer_url):
    ledger = {"ACCOUNTS": 20_000, "BALANCE": 20_000, "STATE_MIB": 1, "MAY_CRASH": 1}
    return [
        Guest("busy", "payments", rate * 0.7, ledger),
        Guest("large", "payments", rate * 0.2, ledger | {"STATE_MIB": 32 if rate > 500 else 4},
              host_name="large.example.com"),
        Guest("guarded", "payments", 50, ledger, rate_limit=80, caller_token="sesame",
              release="at-once"),
        Guest("clock", "probe", max(100, rate * 0.2), stray_share=0.75),  # Half take a hop.
        Guest("forgetful", "probe", 50, key_limit=100, grace="16ms"),  # So its offers often run out.
        Guest("till", "checkout", 30, {"ISSUER_URL": issuer_url, "TIMEOUT_MS": 60_000}),
        Guest("teller", "checkout", 10,
              {"ISSUER_URL": issuer_url + "flaky", "TIMEOUT_MS": 60_000, "ATTEMPTS": 10}),
        Guest("diary", "diary", max(30, rate * 0.04)),
        Guest("sleeper", "payments", 0, ledger),
    ]


def _attack(faults, names):
    faults.heal()
    for name in names:
        print(f"{time.strftime('%T')} {name}", flush=True)
        faults.let_rungs_go()
        faults.episode = name
        episodes.ALL[name](faults)
        if not faults.is_healed:
            faults.heal()


def run(build, folder, seed, names, rate, cluster_options):
    cluster = Cluster(build, folder / "cluster")
    writer = Writer(folder / "events.jsonl")
    writer.write("calendar", time.time() - time.monotonic())
    issuer = bystanders.issuer(writer)
    origin = f"http://127.0.0.1:{issuer.server_port}"
    guests = _guests(rate, origin + "/")
    processes = multiprocessing.get_context("spawn")
    stop = processes.Event()
    threading.Thread(target=issuer.serve_forever, daemon=True).start()
    started, crashed = [], []
    threading.excepthook = lambda crash: crashed.append(threading.__excepthook__(crash))
    try:
        cluster.create(*cluster_options)
        for guest in guests:
            cluster.deploy(guest, "--allow-call", origin, "--idempotent-origin", origin)
            writer.write("guest", asdict(guest))
        urls = [each["url"] for each in wait_for(cluster.status, 60)["gateways"]]
        for worker in [
            *(processes.Process(target=workload.run, args=(guest, urls, folder, seed, stop))
              for guest in guests),
            threading.Thread(target=bystanders.watch, args=(cluster, guests, writer, stop)),
            threading.Thread(target=bystanders.churn, args=(cluster, Random(seed), writer, stop)),
        ]:
            worker.start()
            started.append(worker)
        _attack(Faults(cluster, guests, writer, Random(seed), origin), names)
    except Stuck:
        pass  # It is on record.
    finally:
        stop.set()
        for worker in started:
            worker.join()
        cluster.destroy()
        issuer.shutdown()
        writer.close()
    if crashed or any(getattr(worker, "exitcode", 0) for worker in started):
        raise RuntimeError("A client or a bystander crashed, so the record is incomplete")
