"""Speaks on the links between nodes, and to etcd, with any node's credentials.

The numbers of versions and of messages come from the golden files, so they follow the code.
"""

import base64
import json
import pathlib
import re
import select
import socket
import ssl
import struct
import threading

from harness import PATIENCE, request

GOLDEN = pathlib.Path(__file__).parents[1] / "golden"


def golden(file, comment):
    line = re.search(rf"^(\w\w) +# {comment}\b", (GOLDEN / f"{file}.hex").read_text(), re.MULTILINE)
    return int(line[1], 16)


def encode(*values):
    """As common/base/codec.h does. A signed number must be doubled first."""
    out = b""
    for value in values:
        if isinstance(value, int):
            while value >= 0x80:
                out += bytes([value & 0x7F | 0x80])
                value >>= 7
            out += bytes([value])
        else:
            text = value.encode() if isinstance(value, str) else value
            out += encode(len(text)) + text
    return out


def tls_context(credentials, side=ssl.PROTOCOL_TLS_CLIENT):
    context = ssl.SSLContext(side)
    context.load_verify_locations(credentials / "ca.crt")
    context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    return context


class Link:
    def __init__(self, connection):
        self.connection = connection
        self.incoming = connection.makefile("rb")

    @classmethod
    def dial(cls, port, credentials):
        plain = socket.create_connection(("127.0.0.1", port), timeout=PATIENCE)
        secure = tls_context(credentials).wrap_socket(plain, server_hostname="127.0.0.1")
        secure.sendall(b"tercet-link 1 somebody\n")
        return cls(secure)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.incoming.close()
        self.connection.close()

    def send(self, *messages):
        self.connection.sendall(b"".join(struct.pack("<I", len(each)) + each for each in messages))

    def receive(self):
        """None once the link has closed."""
        try:
            head = self.incoming.read(4)
            return self.incoming.read(struct.unpack("<I", head)[0]) if head else None
        except (ConnectionError, ssl.SSLError):
            return None


SINGLE_PAGES = 2**64 - 1
MODULE_CHUNKS = SINGLE_PAGES - 1


def hello_to_host(host, snapshot_of=None, at_least=0):
    wanted = (0,) if snapshot_of is None else (1, snapshot_of, at_least)
    return encode(golden("hello_to_host", "wire version"), host, *wanted)


def frame_to_host(guest, epoch, kind, *fields):
    header = encode(0, 0, 0)
    message = encode(guest, epoch, 1, golden("frame_to_host", f"message is {kind}"), *fields)
    return message + header + encode(len(header))


def to_controller(kind, *fields):
    return encode(golden("to_controller", f"it is {kind}"), *fields)


def hello_to_controller(kind, *fields):
    return to_controller(kind, golden("enumerators", "kLinkFormat"), *fields)


class Proxy:
    """Calls to etcd through a controller or gateway. Each gives None if it is refused."""

    def __init__(self, port, credentials, host):
        self.port, self.credentials, self.host = port, credentials, host

    def call(self, wanted, kind, *fields):
        with Link.dial(self.port, self.credentials) as link:
            link.send(hello_to_controller("ProxyHello", self.host),
                      encode(1, golden("to_proxy", f"it is {kind}"), *fields))
            answer = next((each for each in iter(link.receive, None) if each[0] == 1), None)
        return answer[2:] if answer and answer[1] == golden("from_proxy", f"it is {wanted}") else None

    def read(self, prefix):
        return self.call("Listing", "ListCall", prefix)

    def write(self, key, value, expected=None):
        conditions = (0,) if expected is None else (1, key, 2 * expected)
        written = (0,) if value is None else (1, json.dumps(value))
        outcome = self.call("Outcome", "Transaction", *conditions, 1, key, *written)
        return outcome[0] == 1 if outcome else None


class Etcd:
    """The same of etcd itself."""

    def __init__(self, port, credentials):
        self.url, self.tls = f"https://127.0.0.1:{port}/v3/kv/", tls_context(credentials)

    def call(self, verb, **fields):
        body = {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}
        try:
            return request("POST", self.url + verb, body, tls=self.tls).json
        except (ConnectionError, ssl.SSLError):
            return None

    def items(self, prefix):
        """Each key's value and revision."""
        answer = self.call("range", key=prefix, range_end=prefix + "~")
        return answer and {base64.b64decode(item["key"]).decode():
                           (base64.b64decode(item["value"]), int(item["mod_revision"]))
                           for item in answer.get("kvs", [])}

    def read(self, prefix):
        items = self.items(prefix)
        return items and b"".join(value for value, _ in items.values())

    def record(self, key):
        return json.loads(self.items(key)[key][0])

    def write(self, key, value):
        if value is None:
            return bool(self.call("deleterange", key=key))
        return bool(self.call("put", key=key, value=json.dumps(value)))


class Forger:
    """Stands for a host that gives wrong outputs. It shows gateways `credentials`, and has the real
    host at `port` do the work, to which it shows `behind`. Each frame that it changes, it sends twice.
    """

    def __init__(self, credentials, port, behind, change):
        self.front = tls_context(credentials, ssl.PROTOCOL_TLS_SERVER)
        self.dial_host = lambda: Link.dial(port, behind)
        self.change = change
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.links = self.spurned = self.forged = 0
        threading.Thread(target=self.listen, daemon=True).start()

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def listen(self):
        while True:
            try:
                connection, _ = self.listener.accept()
            except OSError:
                return
            threading.Thread(target=self.serve, args=(connection,), daemon=True).start()

    def serve(self, connection):
        try:
            with Link(self.front.wrap_socket(connection, server_side=True)) as gateway:
                if not gateway.connection.recv(len("tercet-link 1 g1\n")):
                    raise ConnectionError
                self.links += 1
                with self.dial_host() as host:
                    self.relay(gateway, host)
        except OSError:
            self.spurned += 1

    def relay(self, gateway, host):
        """On one thread, since two may not use one TLS connection."""
        pending = b""
        ends = [gateway.connection, host.connection]
        while True:
            for end in [end for end in ends if end.pending()] or select.select(ends, [], [])[0]:
                if not (piece := end.recv(1 << 16)):
                    return
                if end is gateway.connection:
                    host.connection.sendall(piece)
                else:
                    pending = self.pass_on(pending + piece, gateway)

    def pass_on(self, pending, gateway):
        while len(pending) >= 4 and len(pending) >= (end := 4 + struct.unpack("<I", pending[:4])[0]):
            frame, pending = pending[4:end], pending[end:]
            changed = frame.replace(*self.change)
            self.forged += changed != frame
            gateway.send(*([frame] if changed == frame else [changed, changed]))
        return pending
