"""Cheap requests that queue behind a long computation are neither refused nor reordered."""

import http.client
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, ClusterTest, fresh_key, request
from marks import quiet


def save(url: str) -> int:
    return request("POST", url, headers={"Prefer": "respond-async"} | fresh_key()).status


def pipeline(url: str, sizes: list[int]) -> list[bytes]:
    """Sends a body of each size on one connection, and returns the bodies of the replies."""
    parts = urllib.parse.urlsplit(url)
    with socket.create_connection((parts.hostname, parts.port), PATIENCE) as link, link.makefile("rb") as replies:
        for size in sizes:
            link.sendall(f"PUT {parts.path} HTTP/1.1\r\nHost: x\r\nContent-Length: {size}\r\n\r\n".encode()
                         + b"x" * size)
        bodies = []
        for _ in sizes:
            replies.readline()
            bodies.append(replies.read(int(http.client.parse_headers(replies)["Content-Length"])))
        return bodies


@quiet
class LongWork(ClusterTest):
    def setUp(self) -> None:
        self.start(hosts=3)
        self.url = self.deploy("plodder", "plodder", "--mips=20", "--deadline=45ms")

    def test_a_large_request_does_not_overtake_its_pipeline(self) -> None:
        self.assertEqual(save(self.url + "/work/1200"), 202)
        with ThreadPoolExecutor(160) as pool:
            pool.map(save, [self.url + "/"] * 160)
            time.sleep(0.3)  # So that the replicas give notice of the work while those are queued.
            small, large = pipeline(self.url + "/", [10, 1_200_000])
        self.assertLess(int(small), int(large))

    def test_an_upgrade_that_waits_for_a_polling_job_refuses_nothing(self) -> None:
        self.assertEqual(save(self.url + "/job/4500"), 202)
        with ThreadPoolExecutor(33) as pool:
            upgrade = pool.submit(self.cluster.run, "upgrade", "plodder", "--discard-memory", "--env=A=1")

            def save_meanwhile(_: int) -> set[int]:
                statuses = set()
                while not upgrade.done():
                    statuses.add(save(self.url + "/"))
                return statuses
            self.assertEqual(set().union(*pool.map(save_meanwhile, range(32))), {202})
            upgrade.result()
