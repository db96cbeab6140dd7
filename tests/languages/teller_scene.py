"""A teller in Go or JavaScript, and a bank that holds its charges."""

from concurrent.futures import ThreadPoolExecutor

from harness import BUILD, ClusterTest, Outside, wait_until


class TellerScene(ClusterTest):
    def serve(self, guest, *flags, answered_at_once=0):
        self.charges = []
        self.pool = self.enterContext(ThreadPoolExecutor())
        self.bank = self.enterContext(Outside(is_held=lambda *call: self.charges.append(call) or len(self.charges) > answered_at_once))
        self.cluster = self.start(hosts=3)
        self.cluster.run("deploy", "shop", BUILD / f"languages/{guest}.wasm", *["--listen"] * guest.endswith("go"),
                         f"--env=BANK={self.bank.origin}/", "--allow-call", self.bank.origin, *flags)

    def ask(self, path):
        return self.cluster.insist("shop", "POST", path)

    def upgrade(self, *flags, check=True):
        return self.cluster.run("upgrade", "shop", "--env=RELEASE=2", *flags, check=check)

    def fill_memory(self):
        for size in (1_000_000, 100_000, 8000):
            while self.ask(f"/leak?{size}").status == 200:
                pass

    def begin_waiting(self, path):
        reply = self.pool.submit(self.ask, path)
        wait_until("it waits", lambda: "waiting" in self.cluster.run("logs", "shop").stdout)
        return reply
