"""What an archiver keeps, and for how long."""

import datetime
import os
import shutil
import time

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

    def test_a_gateways_calendar_does_not_move_the_moment_of_a_restore(self):
        cluster = self.start(hosts=3, machines=3, gateways=1, archivers=1)
        cluster.deploy("till", "payments", "--retention-hours=1")
        self.pay()
        time.sleep(2)
        moment = datetime.datetime.now(datetime.UTC).isoformat()
        time.sleep(2)
        self.launch("g1", preload="calendar_ahead")
        self.pay()
        cluster.run("restore", "till", "--until", moment, "--replace")
        self.assertEqual(self.pay(), 2)


class Stops(SiteTest):
    def setUp(self):
        self.start(hosts=3, archivers=1)
        self.launch("a1", flags=["--close-every=1s", "--keep-stopped=1s"])

    def test_a_guest_that_an_old_etcd_lacks_is_kept(self):
        folder = self.cluster.folder
        self.end("e1")
        shutil.copytree(folder / "etcd", folder / "old")
        self.launch("e1", "g1")
        self.cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_catalogs("a1", 2)
        self.lose_site()
        (folder / "old").rename(folder / "etcd")
        self.open_new_site()
        self.launch("a1", flags=["--close-every=1s", "--keep-stopped=1s"])
        self.await_catalogs("a1", 5)
        self.assertRestores(1, "--replace")

    def test_one_that_was_stopped_is_not(self):
        self.cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.cluster.run("stop", "till", "--yes")
        wait_until("it has expired", lambda: self.cluster.metrics("a1")["tercet_archiver_guests"] == 0)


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
