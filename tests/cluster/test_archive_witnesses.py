"""An archiver vouches only for a log that it has whole, and only among those who confirmed it."""

import shutil

from harness import wait_until
from sites import SiteTest, flip_a_bit

PREAMBLE, BLOCK_HEADER = 40, 12


class DamagedJournals(SiteTest):
    def setUp(self):
        self.start(hosts=3, archivers=1).deploy("till", "payments", "--archive=all")
        self.pay()
        self.journal = max(self.archive_of("a1").glob("log-*"))
        self.middle = len(self.journal.read_bytes().rstrip(b"\0")) + 100
        for _ in range(9):
            self.pay()

    def block_starts(self):
        content, starts = self.journal.read_bytes(), [PREAMBLE]
        while size := int.from_bytes(content[starts[-1]:starts[-1] + 4], "little"):
            starts.append(starts[-1] + BLOCK_HEADER + size)
        return starts

    def check_that_only_force_restores(self):
        self.open_new_site("a1")
        self.assertIn("the journal is damaged", self.log_of("a1").read_text())
        self.assertRefused(self.restore(), "can vouch")
        self.launch("a1")
        self.assertRefused(self.restore(), "can vouch")

    def test_a_flipped_bit_is_not_taken_for_the_end(self):
        self.lose_site()
        flip_a_bit(self.journal, self.middle)
        self.check_that_only_force_restores()
        self.assertEqual(self.restore("--force").returncode, 0)
        self.cluster.run("calls", "till", "--release")
        self.assertGreater(self.pay(), 1)

    def test_nor_is_it_if_a_cut_of_power_has_lost_the_mark(self):
        self.lose_site()
        flip_a_bit(self.journal, self.block_starts()[-4] + BLOCK_HEADER)
        (self.archive_of("a1") / "journal-end").unlink()
        self.check_that_only_force_restores()

    def test_the_old_blocks_of_a_reused_file_are_no_damage(self):
        self.lose_site()
        content, (first, *_, end) = self.journal.read_bytes(), self.block_starts()
        self.journal.write_bytes(content[:end] + content[first:end])
        self.open_new_site("a1")
        self.assertRestores(10)

    def test_a_cut_is_not_taken_for_the_end(self):
        self.lose_site()
        self.journal.write_bytes(self.journal.read_bytes()[:self.middle])
        self.check_that_only_force_restores()

    def test_it_vouches_again_for_a_guest_that_it_has_fetched(self):
        self.end("a1")
        flip_a_bit(self.journal, self.middle)
        self.launch("a1")
        self.assertEqual(self.pay(), 11)
        self.lose_site()
        self.open_new_site("a1")
        self.assertRestores(11)


class DamagedModules(SiteTest):
    def test_a_new_guest_does_not_rely_on_a_file_that_has_rotted(self):
        cluster = self.start(hosts=7, archivers=1)
        cluster.deploy("earlier")
        cluster.run("stop", "earlier", "--yes")
        [rotten] = self.archive_of("a1").glob("blob-*")
        flip_a_bit(rotten)
        flip_a_bit(rotten, 100)  # Parity would mend one.
        cluster.deploy("till", "payments", "--archive=all")
        wait_until("it has another", lambda: any(
            file != rotten and not file.suffix for file in self.archive_of("a1").glob("blob-*")))
        self.pay()
        self.lose_site()
        self.open_new_site("a1")
        self.assertRestores(1)


class Rosters(SiteTest):
    def open_till_on_three_of_six(self):
        cluster = self.start(hosts=3, archivers=6)
        self.forget("a4", "a5", "a6")
        cluster.deploy("till", "payments", "--archive=all")
        self.await_archived()
        return cluster

    def test_archivers_that_a_full_set_had_no_room_for_are_no_witnesses(self):
        self.open_till_on_three_of_six()
        self.launch("a4", "a5", "a6", flags=["--set=set1"])
        self.end("a1")
        self.pay()
        self.lose_site()
        self.open_new_site()
        self.launch("a1", "a4", "a5", "a6", flags=["--set=set1"])
        # Which refusal comes depends on whether the three strangers have heard each other before a1.
        self.assertRefused(refused := self.restore())
        self.assertRegex(refused.stderr, "most archivers must answer first|0 of the 4 archivers of till can vouch")
        self.launch("a2", "a3")
        self.forget("a4", "a5", "a6")
        self.await_counting()
        self.assertRestores(1)

    def test_an_archiver_that_was_replaced_is_no_witness_beside_one_that_missed_that(self):
        cluster = self.open_till_on_three_of_six()
        self.end("a1")
        shutil.copytree(self.archive_of("a1"), cluster.folder / "old")
        self.launch("a1")
        self.forget("a3")
        self.launch("a4", flags=["--set=set1"])
        wait_until("it has a4", lambda: "a4" in cluster.guest("till")["archive"]["archivers"])
        self.await_archived()
        self.end("a1")
        self.pay()
        self.lose_site()
        shutil.rmtree(self.archive_of("a1"))
        (cluster.folder / "old").rename(self.archive_of("a1"))
        self.open_new_site("a1", "a3")
        self.assertRefused(self.restore(), "most archivers")
        self.launch("a2", "a4", flags=["--set=set1"])
        self.forget("a3")
        self.await_counting()
        self.assertRestores(1)
