"""Under kills, moves and pauses at 1,000 orders a second, no card is charged twice, and nobody is told
"declined" of a charge that was made. TERCET_ROUNDS repeats the faults, for a longer run."""

import asyncio
import collections
import os
import resource
import signal
import time

from banks import Bank, Shoppers, wrongs
from harness import ClusterTest, wait_until
from marks import quiet

RATE = 1000
# Each guest's bank reads keys from that header, and its tenant declares that after the origin.
GUESTS = {"ignores-keys": (None, None),
          "undeclared-header": ("request-id", None),
          "honours-keys": ("idempotency-key", ""),
          "declared-header": ("request-id", "=Request-Id")}


class Partners(ClusterTest):
    def setUp(self):
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.start(hosts=9, gateways=2)
        self.banks = [Bank(header) for header, _ in GUESTS.values()]
        self.shoppers = Shoppers([self.cluster.nodes[gateway]["url"] for gateway in ("g1", "g2")], list(GUESTS))

    def await_answers(self):
        before = len(self.shoppers.answers)
        wait_until("orders are answered", lambda: len(self.shoppers.answers) > before + RATE)

    def move_all(self, gateway):
        for name in GUESTS:
            self.cluster.run("move", name, gateway)
        self.await_answers()

    def pause(self, *nodes):
        self.cluster.send(signal.SIGSTOP, *nodes)
        time.sleep(1.2)
        self.cluster.send(signal.SIGCONT, *nodes)
        self.await_answers()

    def restart(self, node, how=signal.SIGKILL):
        self.cluster.kill(node, how=how)
        self.cluster.up()
        self.cluster.await_whole()
        self.await_answers()

    def faults_that_lose_no_gateway(self):
        self.move_all("g1")
        self.move_all("g2")
        self.pause(*self.cluster.seats("ignores-keys")[:2])
        self.restart(self.cluster.seats("undeclared-header")[0])

    def faults_of_gateways(self):
        for strike in (self.restart, self.pause, lambda node: self.restart(node, signal.SIGTERM)):
            self.move_all("g2")
            strike("g2")

    async def check(self, faults):
        found, statuses = collections.defaultdict(list), collections.Counter()
        for card in await self.shoppers.shop_during(faults, RATE):
            name, bank = list(GUESTS)[card % len(GUESTS)], self.banks[card % len(GUESTS)]
            answer = self.shoppers.answers[card]
            may_be_unknown = faults.__name__ == "faults_of_gateways" and GUESTS[name][1] is None
            statuses.update([answer[0]] + ["repeated"] * (bank.sendings[card] > 1))
            for wrong in wrongs(card, answer, bank, may_be_unknown):
                found[f"{name}: {wrong}"].append(card)
        print(f"\n{faults.__name__}: {dict(statuses)}")
        self.assertEqual({wrong: len(cards) for wrong, cards in found.items()}, {})

    async def run_shop(self):
        for (name, (_, declared)), bank in zip(GUESTS.items(), self.banks):
            await bank.open()
            self.cluster.deploy(name, "go_between", f"--env=BANK={bank.origin}/", "--allow-call", bank.origin,
                                *([] if declared is None else ["--idempotent-origin", bank.origin + declared]))
        try:
            for _ in range(int(os.environ.get("TERCET_ROUNDS", 1))):
                await self.check(self.faults_that_lose_no_gateway)
                await self.check(self.faults_of_gateways)
        finally:
            self.shoppers.close()
            for bank in self.banks:
                bank.server.close()

    def test_no_card_is_charged_twice_or_told_declined_of_a_charge(self):
        asyncio.run(self.run_shop())
        for (name, (_, declared)), bank in zip(GUESTS.items(), self.banks):
            self.assertEqual(max(bank.charges.values()), 1, name)
            self.assertEqual(max(bank.sendings.values()) > 1, declared is not None, f"{name}: was any call repeated?")


class TheOnlyGateway(ClusterTest):
    async def run_shop(self):
        cluster, bank = self.start(hosts=3), Bank(None)
        shoppers = Shoppers([cluster.nodes["g1"]["url"]], ["shop"])
        await bank.open()
        cluster.deploy("shop", "go_between", f"--env=BANK={bank.origin}/", "--allow-call", bank.origin)

        def restart():
            wait_until("orders are answered", lambda: len(shoppers.answers) > 100)
            cluster.kill("g1", how=signal.SIGTERM)
            cluster.up()

        cards = await shoppers.shop_during(restart, 100)
        shoppers.close()
        bank.server.close()
        return [wrong for card in cards for wrong in wrongs(card, shoppers.answers[card], bank, may_be_unknown=False)]

    @quiet
    def test_finishes_its_calls_when_it_is_stopped_under_load(self):
        self.assertEqual(asyncio.run(self.run_shop()), [])
