"""A program whose library has no time zones is never started with a TZ that it would ignore."""

from harness import ClusterTest, tercet, wasm


class TimeZones(ClusterTest):
    def test_a_c_program_without_the_header_does_not_pass_utc_off_as_local_time(self):
        cluster = self.start(hosts=3)
        zone, word = "--env=TZ=JST-9", "TERCET_READS_TZ=1"
        self.assertRefused(tercet("run", wasm("zoneless"), "--port=0", zone, check=False), "Unset TZ", word)
        self.assertRefused(cluster.run("deploy", "clock", wasm("zoneless"), zone, check=False), "Unset TZ", word)
        cluster.deploy("clock", "diarist", zone)
        self.assertRefused(cluster.run("upgrade", "clock", wasm("zoneless"), "--force", check=False), "Unset TZ", word)
