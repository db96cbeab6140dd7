"""Timers, webhooks and secrets in each SDK. tests/cluster/test_timers_and_secrets.py has C."""

from harness import BUILD, ClusterTest
from notifier_cases import NotifierCases


class InRust(NotifierCases, ClusterTest):
    MODULE = BUILD / "languages" / "notifier-rust.wasm"


class InGo(NotifierCases, ClusterTest):
    MODULE = BUILD / "languages" / "notifier-go.wasm"
    FLAGS = ("--listen",)


class InJavaScript(NotifierCases, ClusterTest):
    MODULE = BUILD / "languages" / "notifier.wasm"
