"""A restore says which guest and which moment it has brought back."""

import datetime
import re

from harness import wait_until
from test_restore_choices import ChoiceTest, now


class Reports(ChoiceTest):
    def assert_brings_back(self, earliest, latest, *words):
        wait_until("the present is another second", lambda: now() > latest + datetime.timedelta(seconds=1))
        said = self.cluster.run("restore", *words).stdout
        moment = re.search(r"Brought back till, .*as it was at (\S+Z)", said)
        self.assertTrue(moment, said)
        self.assertTrue(earliest.replace(microsecond=0) <= datetime.datetime.fromisoformat(moment[1]) <= latest, said)

    def test_each_kind_of_restore(self):
        cluster, began = self.start(hosts=7, archivers=1), now()
        cluster.deploy("till", "payments", "--retention-hours=1")
        self.pay()
        cluster.run("backup", "till", cluster.folder / "backup")
        between = datetime.datetime.fromisoformat(self.quiet_moment())
        self.pay()
        cluster.run("stop", "till", "--yes")
        self.assert_brings_back(between, now(), "till", "--from-archive")
        self.assert_brings_back(between, between, "till", "--until", between.isoformat(), "--replace")
        self.assert_brings_back(began, between, "copy", cluster.folder / "backup")
