"""Work that a transaction starts makes no call unless that transaction commits.

A request's body is "WHERE WAY ENDING". The guest runs a transaction, in the request or in a timer, that starts a task in that
way and then ends so. The task posts those words to the bank, or logs that it was refused.
"""

from harness import BUILD, ClusterTest, wait_until
from notifier_cases import Merchant
from open_bugs import demand, open_bug


class Orphans:
    # pylint: disable=no-member,attribute-defined-outside-init
    FLAGS = ()

    def setUp(self):
        self.bank = self.enterContext(Merchant())
        self.start(hosts=3, gateways=1).run("deploy", "shop", BUILD / f"languages/orphans-{self.LANGUAGE}.wasm", *self.FLAGS,
                                            f"--env=BANK={self.bank.origin}/", "--allow-call", self.bank.origin)

    def ask(self, name):
        self.assertEqual(self.cluster.insist("shop", "POST", "/", name).status, 200)

    def charged(self):
        return sorted(body for body, _, _ in self.bank.posts)

    def assert_charges(self, made, refused):
        def have_ended():
            log, charged = self.cluster.run("logs", "shop").stdout, self.charged()
            return all(name in charged for name in made) and all(f"refused {name};" in log or charged.count(name) > made.count(name)
                                                                 for name in refused)
        wait_until("every task has ended", have_ended)
        self.assertEqual(self.charged(), sorted(made))

    def test_a_task_charges_only_if_its_transaction_commits(self):
        names = [f"{where} {way} {ending}" for where in ("request", "timer") for way in self.WAYS for ending in ("aborts", "fails", "commits")]
        for name in names:
            self.ask(name)
        sound = [name for name in names if name.endswith("commits")]
        failed = [name for name in names if name not in sound]
        # The handler whose transaction failed may still call.
        self.assert_charges(sound + [f"after {name}" for name in failed if name.startswith("request")], refused=failed)

    def test_a_visit_that_a_scan_makes_again_charges_once(self):
        # Each visit starts a task. That of row/b only reads. That of row/c writes, and its row has changed since the scan began.
        self.ask("scan")
        self.assert_charges(["row/b", "row/c"], refused=["row/c"])


class InGo(Orphans, ClusterTest):
    LANGUAGE, FLAGS, WAYS = "go", ("--listen",), ("marked", "eager", "nested", "timeout", "stored", "retry")


class InRust(Orphans, ClusterTest):
    LANGUAGE, WAYS = "rust", ("task", "job", "retry")


class InJavaScript(Orphans, ClusterTest):
    LANGUAGE, WAYS = "js", ("signed", "awaiting", "timeout", "nested", "stored", "retry")

    @open_bug
    def test_a_queue_charges_for_a_sound_job_behind_that_of_a_failed_transaction(self):
        # The job "sound" is added outside any transaction, while the job "failed" still runs.
        self.ask("queue")
        wait_until("the last job has ended", lambda: "sound" in self.charged() or "refused sound;" in self.cluster.run("logs", "shop").stdout)
        self.assertNotIn("failed", self.charged())
        demand("sound" in self.charged(), "its call was refused")
