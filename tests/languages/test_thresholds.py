"""A runtime's own thresholds lie inside a guest's limits, so neither garbage nor a client's data crashes a sound program."""

from harness import BUILD, ClusterTest


class Thresholds(ClusterTest):
    def open_shop(self, module, *flags):
        self.start(hosts=3, gateways=1).run("deploy", "shop", BUILD / f"languages/{module}.wasm", *flags)

    def status_of(self, path, body=None):
        """A crash gives 500."""
        return self.cluster.insist("shop", "POST", path, body).status

    def serve_all(self, paths):
        for number, path in enumerate(paths):
            self.assertEqual(self.status_of(path), 200, (number, path))

    def test_javascript_collects_its_garbage_after_a_peak(self):
        self.open_shop("litterer", "--memory-mib=32")
        self.serve_all(["/report?27"] + ["/litter?1"] * 18 + ["/text?20"] + ["/litter?1"] * 18)

    def test_javascript_collects_its_garbage_with_most_of_its_memory_live(self):
        self.open_shop("litterer", "--memory-mib=32")
        self.serve_all(["/keep?25"] + ["/litter?1"] * 16)

    def test_javascript_collects_its_garbage_for_a_buffer_that_needs_the_room(self):
        self.open_shop("litterer", "--memory-mib=32")
        self.serve_all(["/litter?20", "/report?1", "/litter?0", "/buffer?20"])

    def test_javascript_collects_its_garbage_for_strings_that_need_the_room(self):
        self.open_shop("litterer", "--memory-mib=32")
        for route in ("linesByLoop", "linesByCallback"):
            self.serve_all(["/litter?20", "/report?1", "/litter?0", f"/{route}?20"])

    def test_javascript_throws_on_deep_data(self):
        self.open_shop("litterer")
        for route in ("parse", "revive", "stringify", "clone", "flat", "join", "pattern"):
            self.assertEqual([self.status_of(f"/{route}?{levels}") for levels in (50, 20_000)], [200, 400], route)

    def check_nesting(self, statuses_by_levels, skipped=()):
        lists, objects, elements = ("[", "", "]"), ('{"a":', "null", "}"), ("<a>", "", "</a>")
        for path, (opening, middle, closing) in (("/", lists), ("/", objects), ("/tree", objects), ("/custom", objects), ("/xml", elements)):
            if path not in skipped:
                statuses = {levels: self.status_of(path, opening * levels + middle + closing * levels) for levels in statuses_by_levels}
                self.assertEqual(statuses, statuses_by_levels, (path, opening))

    def test_go_can_walk_the_deepest_data_that_it_decodes(self):
        self.open_shop("nester-go", "--listen")
        self.check_nesting({1000: 200, 1001: 400, 4000: 400})

    def test_go_without_the_overlay_can_walk_the_deepest_data_that_it_decodes(self):
        self.open_shop("nester-go-stock", "--listen")
        self.check_nesting({10_000: 200, 10_001: 400}, skipped=("/custom", "/xml"))
