"""A private PostgreSQL, and the example receiver that keeps it in step with a feed."""

import contextlib
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile

import psycopg

from harness import wait_until

EXAMPLE = pathlib.Path(__file__).resolve().parents[2] / "guests/examples/feed"


@contextlib.contextmanager
def postgresql():
    """Gives its connection string. It listens only on a socket in its own folder."""
    programs = max(pathlib.Path("/usr/lib/postgresql").glob("*/bin"))
    with tempfile.TemporaryDirectory(prefix="tercet-postgres-") as folder:
        as_owner = {"cwd": folder, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if os.geteuid() == 0:  # It refuses to run as root.
            shutil.chown(folder, "postgres")
            as_owner["user"] = "postgres"
        subprocess.run([programs / "initdb", "--no-sync", "--locale=C", "--encoding=UTF8", "--username=postgres", "data"],
                       check=True, **as_owner)
        database = f"host={folder} user=postgres dbname=postgres"
        with subprocess.Popen([programs / "postgres", "-D", "data", "-k", folder, "-h", ""], **as_owner) as server:
            try:
                wait_until("PostgreSQL is up",
                           lambda: subprocess.run([programs / "pg_isready", "-qd", database], check=False).returncode == 0)
                yield database
            finally:
                server.send_signal(signal.SIGQUIT)


class Reports(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        with contextlib.ExitStack() as stack:
            self.database = stack.enter_context(postgresql())
            self.connection = stack.enter_context(contextlib.closing(psycopg.connect(self.database, autocommit=True)))
            self.key_file = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory())) / "key"
            self.key_file.write_text("whsec_c2VjcmV0IG9mIHRoZSBmZWVk\n")
            # It never listens. It keeps the port from others while the receiver is down.
            keeper = stack.enter_context(socket.socket())
            keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            keeper.bind(("127.0.0.1", 0))
            self.port = keeper.getsockname()[1]
            self.origin = f"http://127.0.0.1:{self.port}"
            self.start_receiver()
            stack.callback(self.stop_receiver)
            self.push(stack.pop_all())

    def start_receiver(self):
        self.receiver = subprocess.Popen([sys.executable, "-B", EXAMPLE / "receiver.py", f"--port={self.port}",
                                          f"--database={self.database}", f"--key-file={self.key_file}"])

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0
        wait_until("the receiver listens", is_listening)

    def stop_receiver(self):
        self.receiver.kill()
        self.receiver.wait()

    def flags(self):
        """For a guest that is to feed it."""
        return [f"--feed={self.origin}/", f"--allow-call={self.origin}", f"--secret=feed-signing-key={self.key_file}"]

    def rows(self, query, *parameters):
        return self.connection.execute(query, parameters or None).fetchall()

    def keys(self):
        return dict(self.rows("select key, value from store"))

    def settlement(self):
        return self.rows((EXAMPLE / "settlement.sql").read_text())
