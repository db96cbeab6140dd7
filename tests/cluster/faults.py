"""Ways to harm a cluster. Each is a context: the harm lasts while inside it."""

import contextlib
import pathlib
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until


@contextlib.contextmanager
def killed(cluster, *nodes):
    cluster.kill(*nodes)
    yield
    cluster.up()


@contextlib.contextmanager
def paused(cluster, *nodes):
    def is_still(node):
        threads = pathlib.Path(f"/proc/{cluster.pid(node)}/task").glob("*/stat")
        return all(") T " in thread.read_text() for thread in threads)

    cluster.send(signal.SIGSTOP, *nodes)
    wait_until(f"{nodes} have stopped", lambda: all(map(is_still, nodes)))
    yield
    cluster.send(signal.SIGCONT, *nodes)


@contextlib.contextmanager
def injected(cluster, nodes, **fault):
    """Goes straight to the nodes' admin ports, so it needs no controller."""
    def put(body):
        for node in nodes:
            reply = cluster.admin(node, "PUT", "/v1/fault", body)
            assert reply.status == 204, reply.body
    put(fault)
    yield
    put({})


def cut_off(cluster, *nodes):
    return injected(cluster, nodes, cut_in=True, cut_out=True, cut_etcd=True)


def etcd_cut_off(cluster):
    return injected(cluster, list(cluster.nodes), cut_etcd=True)


@contextlib.contextmanager
def restarted_without_etcd(cluster, node):
    def is_listening():
        with contextlib.suppress(ConnectionError):
            return cluster.admin(node, "GET", "/health")

    # `up` starts the node at once, but does not return until it is ready.
    with ThreadPoolExecutor() as background:
        with paused(cluster, "e1"):
            cluster.kill(node)
            up = background.submit(cluster.up)
            wait_until(f"{node} has started", is_listening)
            yield
        up.result()


@contextlib.contextmanager
def wiped(cluster, *hosts):
    with killed(cluster, *hosts):
        for host in hosts:
            shutil.rmtree(cluster.data_dir(host))
        yield


def await_checkpoint(cluster, host):
    def snapshots():
        return [(path.name, path.stat().st_size) for path in cluster.data_dir(host).glob("snapshot*")
                if path.stat().st_size > 0]
    before = snapshots()
    wait_until(f"{host} has stored a checkpoint", lambda: snapshots() != before)


def order_snapshot(cluster, name):
    """A large guest would otherwise put its first one off for minutes."""
    def is_ordered():
        guest = cluster.guest(name)
        path = f"/v1/hosted/{guest['id']}/snapshot"
        return cluster.admin(guest["gateway"], "POST", path, {}).status == 200
    wait_until("a snapshot is ordered", is_ordered)


def back_up(cluster, host):
    """A copy of the host's disk as of one instant."""
    copy = cluster.folder / f"{host}.backup"
    shutil.rmtree(copy, ignore_errors=True)
    with paused(cluster, host):
        shutil.copytree(cluster.data_dir(host), copy)
    return copy


@contextlib.contextmanager
def restored(cluster, host, backup):
    with wiped(cluster, host):
        shutil.copytree(backup, cluster.data_dir(host))
        yield


@contextlib.contextmanager
def damaged(cluster, host, random):
    """Flips a few bits in the written part of every file that the host has."""
    with killed(cluster, host):
        for path in cluster.data_dir(host).iterdir():
            contents = bytearray(path.read_bytes())
            written = len(contents.rstrip(b"\0"))
            for _ in range(3 if written else 0):
                contents[random.randrange(written)] ^= 1 << random.randrange(8)
            path.write_bytes(contents)
        yield
