"""Keys of one kind do not push out those of another."""

import concurrent.futures
import contextlib
import http.client
import time
import urllib.parse

from harness import ClusterTest, fresh_key, uuid7, wait_until


class KindsOfKeys(ClusterTest):
    def test_an_unused_uuid7_is_taken_while_the_history_has_room(self):
        cluster, key = self.start(hosts=3), uuid7()
        cluster.deploy("shop", "clerk", "--key-limit=2")
        for make_key in (fresh_key, uuid7) * 5:
            time.sleep(0.3)  # A key that is forgotten at once is listed by its name.
            self.assertEqual(cluster.insist("shop", "POST", "/pay", None, make_key()).status, 200)
        self.assertEqual(cluster.insist("shop", "POST", "/pay", None, key).status, 200)

    def test_a_siblings_reads_leave_a_clients_reply_alone(self):
        cluster, key = self.start(hosts=7), fresh_key()
        cluster.deploy("books", "trader", "--key-limit=1000")
        self.assertEqual(cluster.insist("books", "POST", "/book/1", None, key).status, 200)
        cluster.deploy("shop", "fetcher", "--env=URL=http://books.tercet/large", "--allow-call=http://books.tercet",
                       "--open-calls=8")
        cluster.insist("shop", "POST", "/")
        wait_until("it has read 60 MB", lambda: cluster.insist("shop", "GET", "/").json["answered"] >= 100)
        self.assertEqual(cluster.insist("books", "POST", "/book/1", None, key).status, 200)

    def test_a_client_that_fills_the_room_for_keys_shuts_out_only_itself(self):
        cluster = self.start(hosts=3)
        url = urllib.parse.urlsplit(cluster.deploy("shop", "clerk", "--key-limit=28", "--key-history=100"))

        def has_room(address):
            key = fresh_key()

            def answer():
                with contextlib.closing(http.client.HTTPConnection(url.netloc, source_address=(address, 0))) as client:
                    client.request("POST", url.path + "/pay", headers=key)
                    reply = client.getresponse()
                    body = reply.read()
                return reply.status if reply.status == 200 or b"UUIDv7" in body else None

            return wait_until("the guest has answered", answer) == 200

        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            self.assertEqual(sum(pool.map(has_room, ["127.0.0.2"] * 128)), 128)
        self.assertFalse(has_room("127.0.0.2"))
        self.assertEqual([has_room("127.0.0.3") for _ in range(3)], [True, True, False])
        self.assertTrue(has_room("127.0.0.4"))
