"""A collector follows a guest's log, and resumes it. See docs/guest-interface.md."""

import concurrent.futures
import json
import subprocess

from harness import TERCET, ClusterTest, wait_until


class LogFollowing(ClusterTest):
    def write(self, *targets):
        for target in targets:
            self.assertEqual(self.cluster.insist("diary", "POST", f"/{target}").status, 200)

    def collect(self):
        with self.output.open("a") as output:
            process = subprocess.Popen([TERCET, "logs", "diary", "--json", "--follow", "--cursor-file",
                                        self.cursor, "--cluster", self.cluster.file], stdout=output)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def await_saved(self, last):
        def entries():
            found = [json.loads(line) for line in self.output.read_text().split("\n")[:-1]]
            is_saved = found and self.cursor.exists() and self.cursor.read_text().strip() == found[-1]["cursor"]
            return found if is_saved and found[-1]["text"] == f"/{last}\n" else None
        return wait_until(f"the collector has {last}", entries)

    def test_each_entry_comes_once_through_a_restart_a_lost_gateway_and_a_new_deployment(self):
        cluster = self.start(hosts=3, gateways=2)
        self.output, self.cursor = cluster.folder / "collected", cluster.folder / "cursor"
        cluster.deploy("diary", "diarist")
        self.write(*range(5))
        collector = self.collect()
        self.await_saved(4)
        collector.kill()
        self.write(*range(5, 10))
        self.collect()
        cluster.kill(cluster.guest("diary")["gateway"])
        self.write(*range(10, 15))
        entries = self.await_saved(14)
        self.assertEqual([(each["text"], each["lost"]) for each in entries],
                         [(f"/{number}\n", 0) for number in range(15)])

        cluster.run("stop", "diary", "--yes")
        cluster.deploy("diary", "diarist")
        self.write("anew")
        [entry] = wait_until("it has logged", lambda: cluster.report("logs", "diary", "--after", entries[-1]["cursor"]))
        self.assertEqual(entry["text"], "/anew\n")
        self.assertRefused(cluster.run("logs", "diary", "--after", "7", check=False), "no cursor")

    def test_entries_that_were_dropped_are_counted(self):
        cluster = self.start(hosts=3)
        cluster.deploy("diary", "diarist")
        self.write("first")
        [first] = wait_until("it has logged", lambda: cluster.report("logs", "diary"))

        def overflow():
            """The log takes 250 KB a second, so one quick round does not fill its MiB."""
            with concurrent.futures.ThreadPoolExecutor(20) as pool:
                list(pool.map(self.write, ["x" * 500] * 2200))
            found = cluster.report("logs", "diary", "--after", first["cursor"])
            return found if found and found[0]["number"] > 2 else None

        entries = wait_until("the gap stands", overflow)
        self.assertGreater(entries[0]["lost"], 0)
        self.assertEqual(entries[0]["number"], entries[0]["lost"] + 2)
