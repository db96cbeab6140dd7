"""The payments guest, as guests/payments/README.md describes it, for the requests that the clients send."""

import json
from collections import defaultdict


class Refused(Exception):
    """Its arguments are the status and the error."""


class Ledger:
    def __init__(self, env):
        self._accounts = env["ACCOUNTS"]
        self._total = env["ACCOUNTS"] * env["BALANCE"]
        self._kept = 65_536 * env["STATE_MIB"]
        self._balance = defaultdict(lambda: env["BALANCE"])
        self._held = defaultdict(int)
        self._payments = []

    def answer(self, seq, request):
        """Applies the request. Returns the status and the exact body."""
        try:
            status, fields = 200, self._apply(request)
        except Refused as refused:
            status, fields = refused.args[0], {"error": refused.args[1]}
        return status, json.dumps({"seq": seq} | fields, separators=(",", ":"))

    def _apply(self, request):
        if request.path == "/total":
            return {"total": self._total}
        if request.path.startswith("/balance/"):
            account = self._known(int(request.path.removeprefix("/balance/")))
            return {"balance": self._balance[account], "held": self._held[account]}
        if request.method != "POST":
            raise Refused(405, "wrong_method")
        try:
            body = json.loads(request.body)
        except ValueError:
            raise Refused(400, "malformed_body") from None
        if request.path == "/transfer":
            return self._transfer(self._known(body["from"]), self._known(body["to"]),
                                  body["amount"])
        if request.path == "/authorize":
            return self._authorize(self._known(body["account"]), self._known(body["merchant"]),
                                   body["amount"])
        return self._settle(request.path, body["payment"])

    def _known(self, account):
        if account >= self._accounts:
            raise Refused(404, "unknown_account")
        return account

    def _take(self, account, amount):
        if self._balance[account] < amount:
            raise Refused(402, "insufficient_funds")
        self._balance[account] -= amount

    def _transfer(self, source, target, amount):
        self._take(source, amount)
        self._balance[target] += amount
        return {"from_balance": self._balance[source], "to_balance": self._balance[target]}

    def _authorize(self, account, merchant, amount):
        self._take(account, amount)
        self._held[account] += amount
        oldest = len(self._payments) - self._kept + 1
        if oldest > 0 and self._payments[oldest - 1][0] == "/authorize":
            self._settle("/void", oldest)
        self._payments.append(("/authorize", account, merchant, amount))
        return {"payment": len(self._payments), "balance": self._balance[account]}

    def _settle(self, step, number):
        if not max(0, len(self._payments) - self._kept) < number <= len(self._payments):
            raise Refused(404, "unknown_payment")
        last_step, account, merchant, amount = self._payments[number - 1]
        if last_step != ("/capture" if step == "/refund" else "/authorize"):
            raise Refused(409, "wrong_state")
        if step == "/refund":
            self._take(merchant, amount)
        else:
            self._held[account] -= amount
        self._balance[merchant if step == "/capture" else account] += amount
        self._payments[number - 1] = (step, account, merchant, amount)
        return {"balance": self._balance[account], "merchant_balance": self._balance[merchant]}
