"""What an archiver keeps, and for how long."""

import os

from harness import wait_until, wasm
from sites import SiteTest


class Calendars(SiteTest):
    def test_a_calendar_that_is_ahead_deletes_no_stopped_guest(self):
        cluster = self.start(hosts=3, archivers=1)
        self.launch("a1", flags=["--close-every=1s"])
        cluster.deploy("till")
        self.pay()
        cluster.run("stop", "till", "--yes")
        self.await_catalogs("a1", 2)
        self.launch("a1", flags=["--close-every=1s"], preload="calendar_ahead")
        self.await_catalogs("a1", 2)
        self.launch("a1")
        self.assertRestores(1)


class SmallDisks(SiteTest):
    def setUp(self):
        self.start(hosts=3, archivers=1)
        self.launch("a1", flags=["--close-every=1s"], preload="small_disk")

    def new_build(self):
        """With a custom section of 8 MiB."""
        build = self.cluster.folder / "build.wasm"
        build.write_bytes(wasm("payments").read_bytes() + b"\0\x80\x80\x80\4\1x" + os.urandom((8 << 20) - 2))
        return build

    def modules(self):
        return list(self.archive_of("a1").glob("blob-*"))

    def churn(self, builds):
        for count in range(1, builds + 1):
            self.cluster.run("deploy", "test", self.new_build(), "--tenant=ann")
            self.cluster.run("stop", "test", "--yes")
            wait_until("the leader knows", lambda: self.cluster.status()["archivers"][0]["bytes"] > count << 23)

    def test_a_tenants_builds_leave_room_for_others(self):
        self.churn(3)
        self.assertRefused(self.as_ann("deploy", "test", self.new_build()), "no room")
        self.cluster.run("deploy", "till", self.new_build(), "--tenant=bob", "--archive=all")
        self.assertEqual(self.pay(), 1)

    def test_so_do_its_upgrades(self):
        self.churn(3)
        self.cluster.deploy("test", "payments", "--tenant=ann")
        self.assertRefused(self.as_ann("upgrade", "test", self.new_build()), "no room")

    def test_an_archiver_makes_room_before_it_writes(self):
        self.churn(2)
        self.end("a1")
        (self.archive_of("a1") / "blob-00.new").write_text("the write that found the disk full")
        self.launch("a1")
        self.assertEqual(len(self.modules()), 2)
        self.launch("a1", flags=["--keep-stopped=0s"])
        self.assertEqual(self.modules(), [])
