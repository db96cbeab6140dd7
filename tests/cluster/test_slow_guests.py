"""Guests whose replicas take long to build, on any host. Such a build must be left to finish."""

import faults
from harness import ClusterTest, fresh_key, request

# The gateway is strict with three learners. On busy cores it may rightly find those starved.
MOST_GIVEN_UP = 3


def leb128(number):
    low, rest = number & 0x7f, number >> 7
    return bytes([low | 0x80]) + leb128(rest) if rest else bytes([low])


def sized(content):
    return leb128(len(content)) + content


def section(number, items):
    return bytes([number]) + sized(leb128(len(items)) + b"".join(items))


def large_module():
    """It waits for ever, and has as much code as a Go program with an HTTP server: 3.6 million
    instructions."""
    wait_type, main_type = b"\x60\x01\x7e\x01\x7f", b"\x60\x00\x00"
    main = b"\x00" + b"\x03\x40\x42\x7f\x10\x00\x1a\x0c\x00\x0b" + b"\x0b"  # loop: wait(-1)
    filler = b"\x01\x01\x7f" + b"\x20\x00\x41\x01\x6a\x21\x00" * 250 + b"\x0b"  # x += 1
    bodies = [main] + [filler] * 3600
    return b"".join([
        b"\0asm\x01\0\0\0",
        section(1, [wait_type, main_type]),
        section(2, [sized(b"tercet") + sized(b"wait") + b"\x00\x00"]),
        section(3, [b"\x01"] * len(bodies)),
        section(5, [b"\x00\x01"]),
        section(7, [sized(b"_start") + b"\x00\x01", sized(b"memory") + b"\x02\x00"]),
        section(10, [sized(body) for body in bodies])])


class SlowBuilds(ClusterTest):
    def test_a_large_module_starts_on_its_first_hosts_though_it_loads_slowly(self):
        cluster = self.start(hosts=6)
        module = cluster.folder / "large.wasm"
        module.write_bytes(large_module())
        with faults.injected(cluster, cluster.ids("h"), cpu=0.65):
            cluster.run("deploy", "large", module, "--on", "h1,h2,h3")
        self.assertNotIn("did not start it", self.leaders_log())

    def test_a_learner_is_kept_while_it_replays_a_slow_request(self):
        # With these, a learner is given seconds of work in one piece. On a schedule the guest would
        # be slowed for asking more than its hosts can do, by up to 45 times on busy cores.
        self.lose_a_host_after(10_000_000_000, "--mips=10000", "--release=at-once")

    def test_so_is_one_of_a_guest_on_a_schedule_that_its_hosts_can_keep(self):
        self.lose_a_host_after(1_500_000_000)

    def lose_a_host_after(self, work, *flags):
        cluster = self.start(hosts=9)
        url = cluster.deploy("shop", "payments", "--on", "h1,h2,h3", "--tick=50ms", "--grace=100ms", *flags)
        slow = {"from": 0, "to": 1, "amount": 1, "work": work}
        keys = [fresh_key(), fresh_key()]
        for key in keys:
            saved = request("POST", url + "/transfer", slow, key | {"Prefer": "respond-async"})
            self.assertEqual(saved.status, 202)
        cluster.insist("shop", "POST", "/transfer", slow, keys[0])
        cluster.kill("h1")
        with faults.injected(cluster, cluster.ids("h")[1:], cpu=0.5):
            self.assertEqual(cluster.insist("shop", "GET", "/total").json["seq"], 3)
        cluster.await_whole()
        log = self.leaders_log()
        given_up = log.count("building a replica") - log.count("takes the seat")
        self.assertLessEqual(given_up, MOST_GIVEN_UP)

    def leaders_log(self):
        return (self.cluster.folder / "logs" / f"{self.cluster.leader()}.log").read_text()
