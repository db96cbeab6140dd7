"""A call that the schedule holds back does not use up its guest's own timers."""

import concurrent.futures
import re
import socket
import time
import urllib.parse

from harness import ClusterTest, Outside, request
from marks import quiet


class HeldCalls(ClusterTest):
    @quiet
    def test_the_wait_beside_a_large_reply_hardly_moves_the_callers_clock(self):
        bank = self.enterContext(Outside(lambda *_: False))
        url = self.start(hosts=3).deploy("shop", "mirror", "--allow-call", bank.origin)
        where = urllib.parse.urlsplit(url)
        with concurrent.futures.ThreadPoolExecutor() as pool, \
                socket.create_connection((where.hostname, where.port)) as client:
            report = pool.submit(request, "GET", url + "/make/5000000")
            time.sleep(0.1)
            client.sendall(f"GET {where.path}/ HTTP/1.1\r\nHost: a\r\n\r\nGET {where.path}/forward HTTP/1.1\r\n"
                           f"Host: a\r\nX-To: {bank.origin}/\r\nConnection: close\r\n\r\n".encode())
            before, after = map(int, re.findall(rb"X-Now: (\d+)", b"".join(iter(lambda: client.recv(4096), b""))))
        self.assertEqual(report.result().status, 200)
        self.assertLess(after - before, 400e6)
