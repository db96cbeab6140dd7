"""Runs the `sh` blocks of docs/tutorial.md in one shell, as a reader would.

The lines of a `text` block must appear, in order, in the output of the block before it.
"""

import contextlib
import os
import pathlib
import re
import signal
import socket
import subprocess
import sys
import tempfile

SEPARATOR = "--- end of block ---"


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def read_steps(page):
    """Each is (commands, expected lines)."""
    blocks = re.findall(r"^```sh\n(.*?)^```\n(?:```text\n(.*?)^```\n)?", page, re.M | re.S)
    return [(commands, expected.splitlines()) for commands, expected in blocks]


def run_script(script, source, build):
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as output:
        clone = pathlib.Path(scratch)
        (clone / "build").symlink_to(build)
        (clone / "sdk").symlink_to(source / "sdk")
        shell = subprocess.Popen(["bash", "-ec", script], cwd=clone, stdout=output,
                                 env={**os.environ, "TMPDIR": scratch}, start_new_session=True)
        try:
            status = shell.wait(timeout=150)
        finally:
            for cluster in clone.glob("tmp.*/cluster"):
                subprocess.run([build / "tercet", "down", "--dir", cluster], capture_output=True)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
        output.seek(0)
        return status, output.read()


def main(source, build):
    page = (source / "docs/tutorial.md").read_text().replace("8080", str(free_port()))
    steps = read_steps(page)
    assert len(steps) == page.count("```sh") > 0
    script = "".join(f"{commands}echo '{SEPARATOR}'\n" for commands, _ in steps)
    status, output = run_script(script, source, build)
    print(output)
    if status != 0:
        sys.exit(f"This failed:\n{steps[output.count(SEPARATOR)][0]}")
    for (commands, expected), printed in zip(steps, output.split(SEPARATOR)):
        lines = iter(printed.splitlines())
        for wanted in expected:
            if wanted not in lines:
                sys.exit(f"This did not print {wanted!r}:\n{commands}")


if __name__ == "__main__":
    main(*(pathlib.Path(folder).resolve() for folder in sys.argv[1:]))
