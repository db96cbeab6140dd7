"""No module takes down a node, or holds up another tenant's."""

import concurrent.futures
import contextlib
import os
import pathlib
import re
import resource
import shutil
import signal
import tempfile
import unittest.mock

import harness
import modules
from fuzz_admission import Campaign, Tenant
from harness import ClusterTest, is_running, wait_until, wasm


def is_confined(pid):
    return re.search(r"Max cpu time +\d", pathlib.Path(f"/proc/{pid}/limits").read_text())


def state_and_parent(pid):
    state, parent = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[:2]
    return state, int(parent)


def checks_of(controller):
    found = set()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if state_and_parent(pid)[1] == controller and is_confined(pid):
                found.add(pid)
    return found


class AdmissionTest(ClusterTest):
    def setUp(self):
        self.pool = self.enterContext(concurrent.futures.ThreadPoolExecutor(12))

    def suspend_a_check(self, tenant):
        """Returns the process that is checking a module of the tenant's, and the reply to come."""
        controller = self.cluster.pid(self.cluster.leader())
        others, reply = checks_of(controller), None

        def catch():
            nonlocal reply
            if not reply or reply.done():
                reply = self.pool.submit(tenant.deploy, modules.SLOW)
            for pid in checks_of(controller) - others:
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGSTOP)
                    if wait_until("it stops", lambda: state_and_parent(pid)[0].strip("RSD")) == "T":
                        return pid
            return None

        pid = wait_until("a module is being checked", catch)
        self.addCleanup(lambda: reply.done() or self.resume(pid))
        return pid, reply

    def resume(self, pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)

    def assertRefusal(self, reply, words):
        self.assertProblem(reply, 400)
        self.assertIn(words, reply.json["detail"])
        self.cluster.check_no_crash()


class HostileModules(AdmissionTest):
    SHARED = {"hosts": 7}

    def test_those_that_broke_the_parser_are_refused(self):
        tenant = Tenant(self.cluster, "mal")
        self.assertRefusal(tenant.deploy(modules.SIMD_LOAD), "uses SIMD")
        self.assertRefusal(tenant.deploy(modules.LOOP_IN_GLOBAL), "not constant")

    def test_one_that_takes_too_much_memory_is_refused(self):
        if re.search(b"__[at]san_init", harness.TERCET.read_bytes()):
            self.skipTest("a sanitizer's heap is reserved before the limit is set")
        self.assertRefusal(Tenant(self.cluster, "mal").deploy(modules.greedy()), "MiB of memory")

    def test_a_crash_or_a_limit_in_the_check_is_a_refusal(self):
        tenant = Tenant(self.cluster, "mal")
        for number, words in {signal.SIGABRT: "crashed", signal.SIGXCPU: "CPU time"}.items():
            pid, reply = self.suspend_a_check(tenant)
            os.kill(pid, number)
            self.resume(pid)
            self.assertRefusal(reply.result(), words)

    def test_a_check_that_is_killed_does_not_blame_the_module(self):
        pid, reply = self.suspend_a_check(Tenant(self.cluster, "mal"))
        os.kill(pid, signal.SIGKILL)
        self.assertProblem(reply.result(), 503)

    def test_checks_that_never_end_hold_up_no_other_tenant(self):
        for name in ("mal", "eve", "oscar"):
            tenant = Tenant(self.cluster, name)
            self.suspend_a_check(tenant)
            # Of two more, one waits behind the first and one is turned away.
            more = [self.pool.submit(tenant.deploy, modules.SIMD_LOAD) for _ in range(2)]
            self.assertProblem(next(concurrent.futures.as_completed(more)).result(), 503)
        ann = Tenant(self.cluster, "ann")
        self.assertEqual(ann.deploy(wasm("payments").read_bytes()).status, 200)
        ann.stop()

    def test_mutated_modules_harm_no_node_and_no_bystander(self):
        campaign = Campaign(self.cluster, self.cluster.folder / "logs")
        self.addCleanup(self.cluster.run, "stop", "bystander", "--yes")
        counts = campaign.run(lambda counts: counts["tried"] >= 300, tenants=3, seed=1)
        self.assertGreater(min(counts["admitted"], counts["refused"]), 10, counts)
        self.assertEqual(counts["child_crashes"], 0)


class UnusualMachines(AdmissionTest):
    def test_a_check_dies_with_its_controller(self):
        self.start(hosts=3)
        pid, _ = self.suspend_a_check(Tenant(self.cluster, "mal"))
        self.cluster.kill(self.cluster.leader())
        wait_until("the check has ended", lambda: not is_running(pid))

    def test_modules_are_checked_after_the_program_has_been_replaced(self):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        program = pathlib.Path(shutil.copy(harness.TERCET, folder))
        with unittest.mock.patch.object(harness, "TERCET", program):
            self.start(hosts=3)
        program.unlink()
        shutil.copy(shutil.which("false"), program)
        self.deploy("shop")

    def test_hosts_that_were_given_little_stack_load_the_deepest_module(self):
        usual = resource.getrlimit(resource.RLIMIT_STACK)
        resource.setrlimit(resource.RLIMIT_STACK, (128 << 10, usual[1]))
        try:
            self.start(hosts=3)
        finally:
            resource.setrlimit(resource.RLIMIT_STACK, usual)
        Tenant(self.cluster, "mal").deploy(modules.DEEPEST)
        wait_until("it has run", lambda: self.cluster.guest("mal")["state"] == "halted")

    def test_run_gives_an_error_for_a_module_that_broke_the_parser(self):
        with tempfile.NamedTemporaryFile() as file:
            file.write(modules.SIMD_LOAD)
            file.flush()
            done = harness.tercet("run", file.name, "--port=0", check=False)
        self.assertEqual(done.returncode, 1)
        self.assertRefused(done, "uses SIMD")
