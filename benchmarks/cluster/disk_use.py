"""What a cluster's nodes write to their disk, beside what its clients send."""

import collections
import mmap
import os
import pathlib
import time
from collections.abc import Mapping

COPIES = 6  # Three hosts and three archivers.


def syncable_bytes_per_second(folder: pathlib.Path) -> float:
    """Overwrites one file a mebibyte at a time, and syncs after each, as a log does."""
    path, block, blocks = folder / "disk-probe", mmap.mmap(-1, 1 << 20), 64
    block.write(os.urandom(len(block)))
    file = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    times = []
    for number in range(3 * blocks):
        times.append(time.monotonic())
        os.pwrite(file, block, number % blocks * len(block))
        os.fdatasync(file)
    rate = 2 * blocks * len(block) / (time.monotonic() - times[blocks])
    os.close(file)
    path.unlink()
    os.sync()
    return rate


def written_by(pid: int) -> int:
    """By the kernel's count, which has whole sectors, and nothing for a folder in memory."""
    text = pathlib.Path(f"/proc/{pid}/io").read_text(encoding="ascii")
    return int(text.partition("\nwrite_bytes:")[2].split()[0])


class WrittenBytes:
    """Of each node, since this was made. Call `note` before a node is killed, and at the end."""

    def __init__(self, pids: Mapping[str, int]) -> None:
        self.seen = {pid: written_by(pid) for pid in pids.values()}
        self.by_node: collections.Counter[str] = collections.Counter()

    def note(self, pids: Mapping[str, int]) -> None:
        for node, pid in pids.items():
            written = written_by(pid)
            self.by_node[node] += written - self.seen.get(pid, 0)
            self.seen[pid] = written

    def describe(self, sent: int) -> str:
        hosts = sum(written for node, written in self.by_node.items() if node.startswith("h"))
        archivers = (f"{written / sent:.2f}" for node, written in sorted(self.by_node.items())
                     if node.startswith("a"))
        return f"hosts wrote {hosts / sent:.1f} times that, archivers {' '.join(archivers)}"
