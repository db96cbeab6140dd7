"""A test's hold on the members of etcd: which of them leads, and what passes between them."""

import contextlib
import json
import os
import pathlib
import shutil
import socket
import ssl
import struct
import threading
from unittest import mock

from harness import request, wait_until

BEHIND = "127.0.0.2"

# Of <linux/netlink.h> and <linux/inet_diag.h>, which Python does not know.
NETLINK_HEADER = struct.Struct("=IHHII")
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
ANY_STATE, ANY_INTERFACE, NO_COOKIE = 0xFFFFFFFF, 0, 0xFFFFFFFF
INODE_OFFSET = 68  # In struct inet_diag_msg.


class EtcdMembers:
    def __init__(self, cluster):
        self.cluster = cluster
        places = json.loads((cluster.folder / "layout.json").read_text())["places"]
        self.places = {f"e{place['number']}": place for place in places if place["role"] == "etcd"}
        key = cluster.folder / "credentials/nodes/e1/node.key"
        self.tls = ssl.create_default_context(cafile=key.with_name("ca.crt"))
        self.tls.load_cert_chain(key.with_name("node.crt"), key)

    def leads(self, member):
        status = self.ask(member, "status")
        return status.get("leader") == status["header"]["member_id"]

    def leader_among(self, members):
        return wait_until("etcd has a leader", lambda: next(filter(self.leads, members), None))

    def make_leader(self, member):
        def hand_over():
            target = self.ask(member, "status")["header"]["member_id"]
            self.ask(self.leader_among(self.places), "transfer-leadership", targetID=target)
            return self.leads(member)
        wait_until(f"{member} leads etcd", hand_over)

    def ask(self, member, question, **body):
        url = f"https://127.0.0.1:{self.places[member]['port']}/v3/maintenance/{question}"
        return request("POST", url, body, tls=self.tls).json


class EtcdPeers(EtcdMembers):
    """Comes between the members, so that one can be cut off from the others but not from its
    clients. Each member is restarted to listen on another loopback address, behind a relay."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.passes = {member: threading.Event() for member in self.places}
        self.listeners = []

        wrapper = cluster.folder / "bin" / "etcd"
        wrapper.parent.mkdir()
        flag = r"--listen-peer-urls=https:\/\/"
        wrapper.write_text(
            f'#!/bin/bash\nexec {shutil.which("etcd")} "${{@/{flag}127.0.0.1/{flag}{BEHIND}}}"\n')
        wrapper.chmod(0o755)
        cluster.kill(*self.places)
        for member, place in self.places.items():
            self.passes[member].set()
            self.listeners.append(socket.create_server(("127.0.0.1", place["admin_port"])))
            in_background(self.accept, self.listeners[-1], member)
        with mock.patch.dict(os.environ, PATH=f"{wrapper.parent}:{os.environ['PATH']}"):
            cluster.up()

    def close(self):
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    @contextlib.contextmanager
    def cut_off(self, member):
        """As a dead switch would: nothing passes, and nothing is closed."""
        self.passes[member].clear()
        try:
            yield
        finally:
            self.passes[member].set()

    def accept(self, listener, callee):
        with contextlib.suppress(OSError):
            while True:
                connection, _ = listener.accept()
                in_background(self.relay, connection, callee)

    def relay(self, near, callee):
        with near, contextlib.suppress(OSError, StopIteration):
            ends = (self.owner_of(near), callee)
            with socket.create_connection((BEHIND, self.places[callee]["admin_port"])) as far:
                back = in_background(self.carry, far, near, ends)
                self.carry(near, far, ends)
                back.join()

    def carry(self, source, sink, ends):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                for member in ends:
                    self.passes[member].wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def owner_of(self, connection):
        """The member at the other end of this connection."""
        its_socket = f"socket:[{inode_of_other_end(connection)}]"

        def owns(member):
            files = pathlib.Path(f"/proc/{self.cluster.pid(member)}/fd").iterdir()
            return any(os.path.basename(os.path.realpath(file)) == its_socket for file in files)
        return next(filter(owns, self.places))


def inode_of_other_end(connection):
    """Asks the kernel for that one socket, as sock_diag(7) describes. Listing all of them can take
    longer than etcd's election timeout, since other tests leave tens of thousands behind."""
    (source, source_port), (sink, sink_port) = connection.getpeername(), connection.getsockname()
    query = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ANY_STATE)
    query += struct.pack("!HH16s16s", source_port, sink_port, *map(socket.inet_aton, (source, sink)))
    query += struct.pack("=III", ANY_INTERFACE, NO_COOKIE, NO_COOKIE)
    header = NETLINK_HEADER.pack(NETLINK_HEADER.size + len(query), SOCK_DIAG_BY_FAMILY,
                                 NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + query)
        answer = kernel.recv(4096)
    if NETLINK_HEADER.unpack_from(answer)[1] != SOCK_DIAG_BY_FAMILY:
        [error] = struct.unpack_from("=i", answer, NETLINK_HEADER.size)
        raise OSError(-error, os.strerror(-error))
    return struct.unpack_from("=I", answer, NETLINK_HEADER.size + INODE_OFFSET)[0]


def in_background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread
