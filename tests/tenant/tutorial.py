"""Runs the `sh` blocks of docs/tutorial.md in one shell, as a reader would.

Usage: tutorial.py FOLDER_OF_TERCET LANGUAGE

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

PAGE = pathlib.Path(__file__).resolve().parents[2] / "docs/tutorial.md"
SEPARATOR = "--- end of block ---"


def free_port():
    """It stays bound until this process ends, so the kernel gives it to no other test. Servers can still listen on it."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port = holder.getsockname()[1]
    holder.detach()
    return port


def read_steps(page):
    """Each is (commands, expected lines)."""
    blocks = re.findall(r"^```sh\n(.*?)^```\n(?:```text\n(.*?)^```\n)?", page, re.M | re.S)
    return [(commands, expected.splitlines()) for commands, expected in blocks]


def run_script(script, build):
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as output:
        environment = {**os.environ, "TMPDIR": scratch, "PATH": f"{build}:{os.environ['PATH']}"}
        shell = subprocess.Popen(["bash", "-ec", script], cwd=scratch, stdin=subprocess.DEVNULL,
                                 stdout=output, env=environment, start_new_session=True)
        try:
            status = shell.wait(timeout=600)
        finally:
            for cluster in pathlib.Path(scratch).glob("tmp.*/cluster"):
                subprocess.run([build / "tercet", "down", "--dir", cluster], capture_output=True)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
        output.seek(0)
        return status, output.read()


def follow(page, build):
    ports = {written: str(free_port()) for written in ("7070", "8080", "9090")}
    page = re.sub("|".join(ports), lambda written: ports[written[0]], page)
    steps = read_steps(page)
    assert len(steps) == page.count("```sh") > 0
    script = "".join(f"{commands}echo '{SEPARATOR}'\n" for commands, _ in steps)
    status, output = run_script(script, build)
    print(output)
    if status != 0:
        sys.exit(f"This failed:\n{steps[output.count(SEPARATOR)][0]}")
    for (commands, expected), printed in zip(steps, output.split(SEPARATOR)):
        lines = iter(printed.splitlines())
        for wanted in expected:
            if wanted not in lines:
                sys.exit(f"This did not print {wanted!r}:\n{commands}")


def main(build, language):
    page = PAGE.read_text().replace("--language c\n", f"--language {language}\n")
    assert f"--language {language}\n" in page
    follow(page, build)


if __name__ == "__main__":
    main(pathlib.Path(sys.argv[1]).resolve(), sys.argv[2])
