"""Real clients that make charges through a proxy until they are stopped, and note which were taken."""

import concurrent.futures
import itertools
import json
import re
import subprocess
import threading

from harness import PATIENCE


class Payer:
    """Subclasses have run(). `first` is the first of the numbers that are this one's to use."""

    def __init__(self, first):
        self.numbers = itertools.count(first)
        self.taken = []
        self.stopping = threading.Event()
        self.pool = concurrent.futures.ThreadPoolExecutor(1)
        self.running = None

    def run(self):
        raise NotImplementedError

    def start(self):
        self.running = self.pool.submit(self.run)

    def progress(self):
        if self.running.done():
            self.running.result()
        return len(self.taken)

    def finish(self):
        self.stopping.set()
        self.running.result(2 * PATIENCE)

    def close(self):
        self.stopping.set()


class Program(Payer):
    """pay.mjs or pay.go, which always has some charges under way."""

    def __init__(self, first, command, environment):
        super().__init__(first)
        self.process = subprocess.Popen(command, env=environment, text=True, bufsize=1,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def run(self):
        open_charges = set()
        while open_charges or not self.stopping.is_set():
            while len(open_charges) < 3 and not self.stopping.is_set():
                open_charges.add(number := next(self.numbers))
                print(number, file=self.process.stdin)
            line = self.process.stdout.readline()
            assert line, f"{self.process.args} has ended"
            open_charges.remove(number := int(json.loads(line)["description"]))
            self.taken.append(number)

    def close(self):
        self.process.kill()
        self.pool.shutdown()
        self.process.__exit__(None, None, None)


class Curl(Payer):
    def __init__(self, first, origin, environment):
        super().__init__(first)
        self.origin, self.environment = origin, environment

    def run(self):
        while not self.stopping.is_set():
            number = next(self.numbers)
            done = subprocess.run(
                ["curl", "--silent", "--fail", "--retry", "30", "--retry-delay", "1",
                 "--retry-all-errors", "--oauth2-bearer", self.environment["TOKEN"],
                 "--header", f"Idempotency-Key: charge-{number}", "--data", f"description={number}",
                 self.origin + "/g/shop/v1/charges"],
                env=self.environment, stdout=subprocess.PIPE, check=True)
            assert json.loads(done.stdout)["description"] == str(number)
            self.taken.append(number)


class H2load(Payer):
    """It can neither vary a request nor repeat one. So all have one number, and no key."""

    BATCH = 100

    def __init__(self, first, origin, environment, folder):
        super().__init__(first)
        self.number = first
        self.unsure = 0
        body = folder / f"charge-{first}"
        body.write_text(f"description={first}")
        self.command = ["h2load", f"--requests={self.BATCH}", "--clients=2",
                        "--max-concurrent-streams=4", f"--data={body}",
                        f"--header=Authorization: Bearer {environment['TOKEN']}",
                        origin + "/g/shop/v1/charges"]

    def run(self):
        while not self.stopping.is_set():
            report = subprocess.run(self.command, stdout=subprocess.PIPE, text=True, check=True).stdout
            taken, redirected, refused = map(int, re.search(r"(\d+) 2xx, (\d+) 3xx, (\d+) 4xx",
                                                            report).groups())
            assert "Application protocol: h2" in report and redirected == refused == 0, report
            self.unsure += self.BATCH - taken
            self.taken += [self.number] * taken
