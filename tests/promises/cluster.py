"""A real cluster on this machine, handled only in the ways that docs/cluster.md describes."""

import http.client
import json
import os
import random
import re
import signal
import ssl
import struct
import subprocess
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

from record import Guest

HOSTS = [f"h{number}" for number in range(1, 16)]
ETCD = ["e1", "e2", "e3"]
MACHINES = [f"m{number}" for number in range(1, 6)]


def wait_for(condition, seconds, every=0.05):
    """The condition's first true value, or None if the time runs out."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(every)
    return None


class Cluster:
    def __init__(self, build: Path, folder: Path):
        self.build = build
        self.release = build  # The build whose program and example guests are used.
        self.folder = folder
        # A loopback address of its own, or another cluster could take a dead node's port.
        self.address = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        self.gateways = ["g1", "g2", "g3"]
        self.controllers = ["c1", "c2"]
        self.archivers = ["a1", "a2", "a3"]
        self.revoked = set()
        self._calendars = folder.parent / "calendars"
        self._environment = os.environ | {
            "LD_PRELOAD": str(build / "tests" / "promises" / "libpromises_calendar.so"),
            "PROMISES_CALENDARS": str(self._calendars)}

    @property
    def nodes(self):
        return [node for node in HOSTS + self.gateways + self.controllers + self.archivers + ETCD
                if node not in self.revoked]

    def command(self, *arguments):
        return [str(self.release / "tercet"), *map(str, arguments)]

    def tercet(self, *arguments, check=False, access=None):
        access = access or self.folder / "cluster.json"
        environment = self._environment | {"TERCET_CLUSTER": str(access)}
        result = subprocess.run(self.command(*arguments), env=environment, text=True,
                                capture_output=True, timeout=300)
        if check and result.returncode:
            raise RuntimeError(f"tercet {arguments[0]} failed: {result.stderr}")
        return result

    @contextmanager
    def running(self, *options):
        try:
            self._create(*options)
            yield
        finally:
            self.signal(self.nodes, signal.SIGCONT)
            self.tercet("down", "--dir", self.folder)

    def _create(self, *options):
        if not Path(self._environment["LD_PRELOAD"]).exists():
            raise RuntimeError(f"Run: cmake --build {self.build} --target promises_calendar")
        self._calendars.mkdir()
        for machine in MACHINES:
            (self._calendars / machine).write_bytes(struct.pack("qqq", 0, 0, 0))
        self.tercet("up", "--dir", self.folder, "--detach", "--port", 0, "--hosts", len(HOSTS),
                    "--gateways", len(self.gateways), "--controllers", len(self.controllers),
                    "--etcd-members", len(ETCD), "--machines", len(MACHINES),
                    "--bind", self.address, *options, check=True)

    def grow(self, gateways, controllers):
        """Adds nodes until there are at least so many."""
        self.gateways += [f"g{each + 1}" for each in range(len(self.gateways), gateways)]
        self.controllers += [f"c{each + 1}" for each in range(len(self.controllers), controllers)]
        self.tercet("up", "--dir", self.folder, "--detach", "--gateways", len(self.gateways),
                    "--controllers", len(self.controllers), check=True)

    def restart(self, *options):
        """Begins to start whatever is not running. The process ends when all nodes are ready."""
        with open(self.folder / "restarts.log", "a") as log:
            return subprocess.Popen(self.command("up", "--dir", self.folder, "--detach", *options),
                                    env=self._environment, stdout=log, stderr=log)

    def module(self, name):
        """An example guest's or one of this folder's, or else the name is a file's."""
        if name in ("diary", "diary_server", "shop"):
            return self.build / "tests" / "promises" / f"{name}.wasm"
        return Path(name) if "/" in name else self.release / "guests" / f"{name}.wasm"

    def deploy(self, guest, *more):
        options = list(more)
        for name, unit in {"key_limit": "", "rate_limit": "", "caller_token": "", "release": "",
                           "grace": "", "host_name": "", "slip_burst": "",
                           "slip_refill": "s"}.items():
            if (value := getattr(guest, name)) != getattr(Guest, name):
                options += ["--" + name.replace("_", "-"), f"{value}{unit}"]
        for name, value in guest.env.items():
            options += ["--env", f"{name}={value}"]
        module = self.module(guest.module + "_server" * ("--listen" in options))
        deployed = self.start_guest("deploy", guest.name, module, "--json", *options)
        # Its first snapshot would be put off, and so no fault would meet one. A backup needs it now.
        if 24 <= int(guest.env.get("STATE_MIB", 0)) < 200:
            self.tercet("backup", guest.name, file := self.folder / f"{guest.name}.first-backup")
            file.unlink(missing_ok=True)
        return json.loads(deployed)

    def start_guest(self, verb: str, name: str, *arguments: object) -> str:
        """Returns what the command printed.

        A stall can change the leader at any time. The command then says to look at the status, so this
        does, and returns the guest's status as JSON. Any other failure is an error.
        """
        def outcome():
            status = self.status()
            guests = [each for each in (status or {"guests": []})["guests"] if each["name"] == name]
            return status and all(each["state"] == "serving" for each in guests) and (guests or [None])

        done = self.tercet(verb, name, *arguments)
        if done.returncode == 0:
            return done.stdout
        if "the leader changed meanwhile" not in done.stderr or not (found := wait_for(outcome, 90)):
            raise RuntimeError(f"tercet {verb} {name} failed: {done.stderr}")
        return json.dumps(found[0]) if found[0] else self.start_guest(verb, name, *arguments)

    def stop(self, name):
        """Whether the guest is gone, now or already."""
        if self.tercet("stop", name, "--yes").returncode == 0:
            return True
        status = self.status()
        return status and all(guest["name"] != name for guest in status["guests"])

    def token(self, tenant, *quota):
        """The tenant's `access`."""
        file = self.folder.parent / f"{tenant}.json"
        wait_for(lambda: self.tercet("token", tenant, "--out", file, *quota).returncode == 0, 60)
        return file

    def set_calendar_error(self, machine, seconds):
        with open(self._calendars / machine, "r+b") as file:  # In place, for nodes have it mapped.
            *_, before = struct.unpack("qqq", file.read())
            file.seek(0)
            file.write(struct.pack("qqq", before, time.time_ns(), seconds))

    def disk(self, host):
        return self.folder / "hosts" / host

    def pid(self, node):
        """None unless the node runs. A pid may be reused, so the process must name our folder."""
        try:
            pid = json.loads((self.folder / "run" / f"{node}.json").read_text())["pid"]
            ours = bytes(self.folder) in Path(f"/proc/{pid}/cmdline").read_bytes()
        except (OSError, ValueError):
            return None
        return pid if ours else None

    def signal(self, nodes, number):
        """Returns the processes that got it."""
        pids = [pid for pid in map(self.pid, nodes) if pid]
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass
        return pids

    def _access(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def put_fault(self, admin_url, fault):
        """As `tercet inject`, but with no need of a controller."""
        headers = {"Authorization": f"Bearer {self._access()['token']}",
                   "Content-Type": "application/json"}
        urlopen(Request(admin_url + "/v1/fault", json.dumps(fault).encode(), headers, method="PUT"),
                timeout=30).close()

    def manage(self, route):
        """The leading controller's answer to a GET, or None if there is none just now."""
        access = self._access()
        for url in access["controllers"]:
            connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=1)
            try:
                connection.request("GET", route,
                                   headers={"Authorization": f"Bearer {access['token']}"})
                response = connection.getresponse()
                if response.status == 200:
                    return json.load(response)
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
        return None

    def status(self):
        return self.manage("/v1/status")

    def decisions_logged(self, about: str = "") -> Counter[str]:
        """For each guest, how many lines of the controllers' logs are about it and match this pattern."""
        line = re.compile(rf'"message":"([\w.-]+): [^"]*?(?:{about})')
        return Counter(name for controller in self.controllers
                       for name in line.findall((self.folder / "logs" / f"{controller}.log").read_text()))

    def credentials(self, node):
        return self.folder / "credentials" / "nodes" / node

    def etcd_statuses(self, keys):
        """What each member tells the holder of this folder's key, or None."""
        context = ssl.create_default_context(cafile=self.credentials("e1") / "ca.crt")
        context.load_cert_chain(keys / "node.crt", keys / "node.key")

        def ask(port):
            try:
                with urlopen(f"https://127.0.0.1:{port}/v3/maintenance/status", b"{}",
                             timeout=2, context=context) as response:
                    return json.load(response)
            except OSError:
                return None

        places = json.loads((self.folder / "layout.json").read_text())["places"]
        return {f"e{each['number']}": ask(each["port"]) for each in places if each["role"] == "etcd"}

    def etcd_leader(self):
        """By etcd's own account. None unless every member answers, and names the same."""
        statuses = self.etcd_statuses(self.credentials("e1"))
        if not all(statuses.values()):
            return None
        members = {status["header"]["member_id"]: name for name, status in statuses.items()}
        leaders = {status.get("leader") for status in statuses.values()}
        return members.get(leaders.pop()) if len(leaders) == 1 else None
