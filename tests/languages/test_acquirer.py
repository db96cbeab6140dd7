"""The example acquirer, by its benchmark at a low rate. That checks every reply, charge and webhook."""

import pathlib
import subprocess
import unittest

RUN = pathlib.Path(__file__).resolve().parents[2] / "benchmarks/acquirer/run.mjs"


class Acquirer(unittest.TestCase):
    def drive(self, first, second):
        done = subprocess.run([RUN, f"--language={first}", f"--upgrade-to={second}", "--rate=25", "--stage-seconds=1",
                               "--busy-machine"], capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_each_payment_has_one_charge_and_one_webhook_from_go_to_typescript(self):
        self.drive("go", "ts")

    def test_each_payment_has_one_charge_and_one_webhook_from_typescript_to_go(self):
        self.drive("ts", "go")
