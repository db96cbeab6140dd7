"""tercet.toml gives `deploy` and `upgrade` their settings. See docs/guest-interface.md."""

import os
import pathlib
import shutil
import tempfile

from harness import ClusterTest, Outside, request, tercet, wait_until, wasm


class Manifest(ClusterTest):
    SHARED = {"hosts": 3}

    def setUp(self):
        self.project = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.manifest = self.project / "tercet.toml"
        shutil.copy(wasm("diarist"), self.project / "shop.wasm")
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes", check=False)

    def write(self, *lines):
        self.manifest.write_text("\n".join(['name = "shop"', 'module = "shop.wasm"', *lines]))

    def command(self, *arguments, check=True):
        return tercet(*arguments, cwd=self.project, check=check,
                      env={**os.environ, "TERCET_CLUSTER": str(self.cluster.file)})

    def ask(self, path, **options):
        return request("GET", self.cluster.guest("shop")["url"] + path, **options)

    def test_the_command_line_wins_for_each_variable_and_an_upgrade_takes_an_edit(self):
        self.write("[env]", 'MODE = "live"', "LIMIT = 5", 'NOTE = """a', 'b"""')
        self.command("deploy", "--env", "MODE=test")
        self.assertEqual([self.ask(f"/env/{name}").body for name in ("MODE", "LIMIT", "NOTE")],
                         [b"test", b"5", b"a\nb"])
        self.ask("/stored")
        self.write("protect = false", "mips = 300", 'env.MODE = "live"')
        self.assertIn("line 3: protect stays", self.command("upgrade", "--discard-memory").stderr)
        self.assertEqual(self.ask("/env/MODE").body, b"live")
        self.assertEqual(self.cluster.report("usage", "shop")["mips"], 300)
        self.command("upgrade", "--unset-env=MODE", "--discard-memory")
        self.assertEqual(self.ask("/env/MODE").status, 404)

    def test_the_command_line_wins_whichever_way_each_gives_a_variable(self):
        def variables():
            return [self.cluster.insist("shop", "GET", f"/env/{name}") for name in "ABC"]

        def upgraded(*flags):
            self.command("upgrade", "--force", *flags)
            return [reply.body.decode() if reply.status == 200 else None for reply in variables()]

        (self.project / "usual.env").write_text("A=usual\nB=usual\n")
        (self.project / "live.env").write_text("A=live\nC=live\n")
        self.write('env-file = "usual.env"', 'env.B = "table"', 'env.C = "table"')
        self.command("deploy", "--env-file=live.env")
        self.assertEqual([reply.body for reply in variables()], [b"live", b"table", b"live"])
        self.assertEqual(upgraded(), ["usual", "table", "table"])
        self.assertEqual(upgraded("--unset-env=A", "--unset-env=B"), [None, None, "table"])
        self.assertEqual(upgraded("--env-file=live.env", "--env=A=line"), ["line", "table", "live"])
        self.assertEqual(upgraded("--unset-env=*"), [None, None, None])

    def test_an_upgrade_neither_ends_an_overlap_of_tokens_nor_opens_a_closed_guest(self):
        def check_tokens(*working):
            wait_until(f"just {working} work", lambda: all(
                self.ask("/a", token=token).status == (200 if token in working else 401) for token in ("old", "new", "other")))

        file = self.project / "token"
        file.write_text("old")
        self.write('caller-token-file = "token"')
        self.command("deploy")
        file.write_text("new")
        self.command("caller-token", "shop", file, "--overlap")
        for token in ("new", "old"):
            file.write_text(token)
            self.command("upgrade")
            check_tokens("old", "new")
        self.command("caller-token", "shop", "--end-overlap")
        check_tokens("new")
        self.command("caller-token", "shop", "--close")
        self.command("upgrade")
        check_tokens()
        self.command("upgrade", "--caller-token=other")
        check_tokens("other")

    def test_paths_are_relative_to_a_manifest_that_windows_saved(self):
        (self.project / "token").write_text("a-long-enough-token-of-callers")
        self.write('caller_token_file = "token"')
        self.manifest.write_text(self.manifest.read_text(), encoding="utf-8-sig", newline="\r\n")
        self.cluster.run("deploy", "--manifest", self.manifest)
        self.assertEqual(self.ask("/a").status, 401)
        self.assertEqual(self.ask("/a", token="a-long-enough-token-of-callers").status, 200)

    def test_an_empty_list_takes_a_setting_back(self):
        shutil.copy(wasm("go_between"), self.project / "shop.wasm")
        with Outside(lambda *_: False) as bank:
            variable = f'env.BANK = "{bank.origin}/"'
            self.write(f'allow-call = "{bank.origin}"', variable)
            self.command("deploy")
            self.assertEqual(self.ask("/").status, 200)
            self.write("allow-call = []", variable)
            self.command("upgrade", "--discard-memory")
            self.assertIn(self.ask("/").status, (500, 502))

    def test_an_empty_list_removes_the_variables_and_is_refused_for_what_cannot_go(self):
        self.write('key-scope = ["X-Merchant"]', 'env.MODE = "live"')
        self.command("deploy")
        for line, status in (("[env]", 200), ("env = []", 404)):
            self.write(line)
            self.command("upgrade", "--discard-memory", "--env=KEPT=1")
            self.assertEqual((self.ask("/env/MODE").status, self.ask("/env/KEPT").status), (status, 200))
        self.write("key-scope = []")
        self.assertRefused(self.command("upgrade", check=False), "--key-scope cannot change")

    def test_a_command_that_names_its_guest_reads_no_manifest(self):
        self.write('env.MODE = "live"')
        self.command("deploy", "shop", "shop.wasm")
        self.assertEqual(self.ask("/env/MODE").status, 404)

    def test_a_server_is_not_upgraded_to_a_module_that_cannot_listen(self):
        self.command("deploy", "shop", wasm("till"), "--listen")
        self.write()
        self.assertRefused(self.command("upgrade", "--force", check=False), "--no-listen")
        self.write("listen = false")
        self.command("upgrade", "--force")
        self.assertEqual(self.ask("/a").status, 200)

    def test_a_mistake_is_refused_with_its_line(self):
        self.assertRefused(self.command("deploy", check=False), "NAME is required", "tercet.toml")
        for line, words in [("memroy-mib = 5", "no setting"), ('memory-mib = "much"', "much"),
                            ("memory-mib = -1", "-1"), ("memory-mib = [1, 2]", "one value"),
                            ('listen = "no"', "true or false"), ("env.VERSION = 1.10", "quotes"),
                            ('key-lifetime = "2 days"', "duration"), ("mips = ", "line 3"),
                            ('cluster = "other.json"', "no setting")]:
            with self.subTest(line):
                self.write(line)
                self.assertRefused(self.command("deploy", check=False), "tercet.toml, line 3", words)
        self.write("[env]", "memory-mib = 256")
        self.assertRefused(self.command("deploy", check=False), "line 4", "above [env]")
        self.assertEqual(self.cluster.status()["guests"], [])
