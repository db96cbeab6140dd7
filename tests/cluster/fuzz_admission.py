#!/usr/bin/env python3
"""Tenants deploy mutated modules to a real cluster, and call those that are admitted.

It fails if a node dies, if a bystander guest stops answering, or if a deployment gets no answer.
A module that crashes only the child process that checks it is counted, and kept to be looked at.
"""

import argparse
import base64
import collections
import concurrent.futures
import contextlib
import hashlib
import http.client
import json
import pathlib
import random
import subprocess
import tempfile
import threading
import time

from harness import BUILD, Cluster, request, wasm


class Tenant:
    """Speaks to the leading controller directly, for the command line would repeat refusals."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        file = cluster.folder / f"{name}.json"
        cluster.run("token", name, "--out", file, "--max-deployments=100000")
        self.token = json.loads(file.read_text())["token"]
        self.leader = cluster.nodes[cluster.leader()]["admin_url"]

    def ask(self, method, path, body=None):
        while True:
            reply = request(method, self.leader + path, body, token=self.token, timeout=150)
            if reply.status == 307:
                self.leader = reply.headers["Location"].removesuffix(path)
            elif reply.status != 429:
                return reply
            time.sleep(0.02)

    def deploy(self, module, guest=None):
        body = {"name": guest or self.name, "wasm": base64.b64encode(module).decode()}
        return self.ask("POST", "/v1/guests", body)

    def stop(self, guest=None):
        return self.ask("DELETE", f"/v1/guests/{guest or self.name}")


def mutated_modules(seed):
    command = [BUILD / "tests/fuzz/mutate_modules", str(seed), wasm("payments"), wasm("probe")]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as mutator:
        while size := mutator.stdout.read(4):
            yield mutator.stdout.read(int.from_bytes(size, "little"))
    raise AssertionError(f"the mutator ended with status {mutator.returncode}")


class Campaign:
    def __init__(self, cluster, findings):
        self.cluster, self.findings = cluster, findings
        self.counts = collections.Counter(tried=0, admitted=0, refused=0, child_crashes=0)
        self.recent = collections.deque(maxlen=64)
        self.lock = threading.Lock()
        self.over = threading.Event()

    def run(self, is_enough, tenants, seed):
        """Until is_enough(counts). Returns the counts."""
        self.cluster.deploy("bystander")
        with concurrent.futures.ThreadPoolExecutor(tenants) as pool:
            try:
                attacks = [pool.submit(self.attack, Tenant(self.cluster, f"tenant-{number}"), seed + number)
                           for number in range(tenants)]
                while not is_enough(self.counts) and not any(attack.done() for attack in attacks):
                    self.check_others()
                    time.sleep(0.1)
                self.over.set()
                for attack in attacks:
                    attack.result()
                self.check_others()
            except Exception:
                for module in list(self.recent):
                    self.keep("recent", module)
                self.cluster.check_no_crash()
                raise
            finally:
                self.over.set()
        return self.counts

    def check_others(self):
        self.cluster.check_no_crash()
        asked = time.monotonic()
        reply = self.cluster.insist("bystander", "GET", "/balance/1")
        assert reply.status == 200, f"the bystander answered {reply.status}: {reply.body}"
        waited = round(1000 * (time.monotonic() - asked))
        with self.lock:
            self.counts["bystander_slowest_ms"] = max(self.counts["bystander_slowest_ms"], waited)

    def attack(self, tenant, seed):
        with contextlib.closing(mutated_modules(seed)) as modules:
            while not self.over.is_set():
                module = next(modules)
                self.recent.append(module)
                outcome = self.try_module(tenant, module)
                with self.lock:
                    self.counts.update(["tried", outcome])

    def try_module(self, tenant, module):
        reply = tenant.deploy(module)
        if reply.status == 400 and "crashed the process" in reply.json["detail"]:
            self.keep("crash", module)
            return "child_crashes"
        if reply.status == 400:
            return "refused"
        if reply.status == 200:
            # Whether it answers is its own affair.
            with contextlib.suppress(OSError, http.client.HTTPException):
                request("POST", reply.json["url"] + "/transfer", {"from": 1, "to": 2, "amount": 1},
                        timeout=0.1)
        tenant.stop()
        return "admitted" if reply.status == 200 else f"status_{reply.status}"

    def keep(self, kind, module):
        self.findings.mkdir(parents=True, exist_ok=True)
        file = self.findings / f"{kind}-{hashlib.sha256(module).hexdigest()[:16]}.wasm"
        file.write_bytes(module)
        print(f"kept {file}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--tenants", type=int, default=4)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--findings", type=pathlib.Path,
                        default=pathlib.Path(tempfile.gettempdir()) / "tercet-findings")
    options = parser.parse_args()
    print(f"seed {options.seed}", flush=True)

    cluster = Cluster(hosts=9, controllers=3)
    campaign = Campaign(cluster, options.findings)
    end, passed = time.monotonic() + options.seconds, False
    try:
        campaign.run(lambda _: time.monotonic() > end, options.tenants, options.seed)
        passed = True
    finally:
        print(json.dumps(campaign.counts), flush=True)
        cluster.close(keep=not passed)
    print("No node died, and the bystander kept answering.")


if __name__ == "__main__":
    main()
