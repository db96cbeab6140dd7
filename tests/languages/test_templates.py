"""tests/tenant/templates.py, in the languages that `make test` has no toolchain for."""

import subprocess

import templates


class Rust(templates.C):
    LANGUAGE = "rust"
    EDITS = [("src/main.rs", "serve(handle)", "serve(additions::handle)"),
             ("src/main.rs", "use std::error", "mod additions;\nuse std::error"),
             ("src/main.rs", "on_timer(payments::book)", "on_timer(additions::book)")]
    FAR_EDITS = [("Cargo.toml", 'name = "guest"', 'name = "tickets"'), ("src/main.rs", '"Ticket', '"Voucher')]


class Go(templates.C):
    LANGUAGE = "go"
    EDITS = [("main.go", "OnTimer(book)", "OnTimer(bookAndCount)")]
    FAR_EDITS = [("main.go", '"Ticket', '"Voucher')]

    def test_the_store_works_in_go_test(self):
        subprocess.run(["/usr/lib/go-1.23/bin/go", "test", "."], cwd=self.project, check=True)


class JavaScript(templates.C):
    LANGUAGE = "js"
    EDITS = [("Makefile", "index.js", "additions.js")]
    FAR_EDITS = [("index.js", "`Ticket", "`Voucher")]
