"""The copy in S3 of an archive with many stopped guests."""

import base64
import concurrent.futures
import shutil

from fake_s3 import BucketTest
from harness import wait_until

# Its _start returns at once.
EMPTY_MODULE = base64.b64encode(bytes.fromhex(
    "0061736d01000000010401600000030201000503010001071302065f73746172740000066d656d6f727902000a040102000b")).decode()


class ManyStops(BucketTest):
    def come_and_go(self, name):
        deployment = {"name": name, "wasm": EMPTY_MODULE, "release": "at-once"}
        wait_until(f"{name} is deployed",
                   lambda: self.cluster.admin("c1", "POST", "/v1/guests", deployment).status in (200, 409))
        wait_until(f"{name} is stopped",
                   lambda: self.cluster.admin("c1", "DELETE", f"/v1/guests/{name}").status in (204, 404))

    def named(self, kind):
        return {name for name in list(self.bucket.objects) if name.startswith(kind)}

    def fill_a_bundle(self):
        """The till is stopped first. Returns the objects with its logs, and those with the others'."""
        self.open_till()
        self.cluster.run("stop", "till", "--yes")
        self.await_copy()
        of_till = self.named("entries-")
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(self.come_and_go, (f"shop-{number}" for number in range(255))))
        wait_until("S3 has a bundle", lambda: self.named("bundle-"))
        self.await_copy()
        return of_till, self.named("entries-") - of_till

    def test_stopped_guests_are_kept_whole_and_hold_up_neither_a_round_nor_a_site(self):
        of_till, logs = self.fill_a_bundle()

        # With so many objects a round lists only some, and later ones find what is lost or left over.
        asked = []
        self.bucket.objects |= {f"other-{number}": b"" for number in range(9000)}
        self.await_copy()
        self.bucket.failure = lambda *request: asked.append(request)
        lost = min(logs)
        del self.bucket.objects[lost]
        self.bucket.objects["entries-left-over.0"] = b""
        wait_until("S3 is mended", lambda: lost in self.bucket.objects and
                   "entries-left-over.0" not in self.bucket.objects)
        self.await_copy()
        self.assertEqual(self.named("entries-"), of_till | logs)
        self.assertLessEqual(asked.count(("GET", "")), 5 * (asked.count(("PUT", "catalog")) + 1))

        self.cluster.deploy("shop", "payments", "--archive=all")
        self.await_copy()
        self.lose_site()
        shutil.rmtree(self.archive_of("a1"))
        self.bucket.failure = lambda method, name: method == "GET" and name in of_till | logs and 403
        self.open_new_site("a1")
        self.assertIn("shop is restored", self.cluster.run("restore", "--site", "--force").stdout)

        self.launch("a1")
        self.bucket.failure = lambda method, name: None
        self.cluster.run("restore", "till", "--from-archive", "--force")
        self.cluster.run("calls", "till", "--release")
        self.assertEqual(self.pay(), 2)
        wait_until("every log has come", lambda: not (self.archive_of("a1") / "s3-filling").exists())
        self.await_copy()
        for name in logs:
            self.assertEqual((self.archive_of("a1") / name.removesuffix(".0")).read_bytes(), self.bucket.objects[name])
