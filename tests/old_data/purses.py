"""What clusters/make and the tests share: a stored cluster's shape, and how to talk to purse.c."""

import dataclasses
import pathlib
import struct

STORED = pathlib.Path(__file__).parent / "clusters"
# Each host has a machine of its own, so that no record has the name of a real one.
HOSTS = {"hosts": 7, "machines": 7}


@dataclasses.dataclass
class Ledger:
    drawn: int
    moves: int
    balances: tuple

    @classmethod
    def parse(cls, body):
        drawn, moves, *balances = struct.unpack("<6q", body)
        return cls(drawn, moves, tuple(balances))


def send(cluster, guest, payment, token=None):
    """`payment` has a path, an idempotency key, and the token of its first try."""
    headers = {"Idempotency-Key": payment["key"], "Authorization": f"Bearer {token or payment['token']}"}
    return cluster.insist(guest, "POST", payment["path"], b"", headers)
