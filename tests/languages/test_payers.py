"""Stored calls in each SDK. tests/cluster/test_stored_calls.py has C."""

import subprocess

from harness import BUILD, free_port, request, wait_until
from stored_call_cases import PayerTest, StoredCallCases


class InRust(StoredCallCases, PayerTest):
    MODULE = BUILD / "languages" / "payers-rust.wasm"


class InGo(StoredCallCases, PayerTest):
    MODULE = BUILD / "languages" / "payers-go.wasm"
    FLAGS = ("--listen",)


class InJavaScript(StoredCallCases, PayerTest):
    MODULE = BUILD / "languages" / "payers-js.wasm"


class InGoOutsideTercet(PayerTest):
    """The SDK's stand-in for a host, as in `go run` and `go test`."""

    test_each_outcome_reaches_its_client = StoredCallCases.test_each_outcome_reaches_its_client_with_no_cluster

    def serve_alone(self, origin=None):
        port = free_port()
        settings = {"PORT": str(port), "BANK": f"{origin or self.bank.origin}/", "VERSION": "1"}
        process = self.enterContext(subprocess.Popen([BUILD / "languages" / "payers-native"], env=settings))
        self.addCleanup(process.terminate)

        def ask(path, body):
            try:
                reply = request("POST", f"http://127.0.0.1:{port}{path}", body)
            except ConnectionRefusedError:
                return None
            return reply.status, reply.body.decode().lower()
        wait_until("it serves", lambda: ask("/get", "nothing"))
        return ask
