"""A real S3 store, on loopback."""

import hashlib
import json
import os
import pathlib
import re
import socket
import subprocess
import tempfile

from harness import BUILD, wait_until

ACCESS_KEY, SECRET_KEY = "archiver", "a/secret+with:signs"


class Store:
    """SeaweedFS, with one bucket."""

    def __init__(self, folder):
        identity = {"name": "archiver", "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
                    "actions": ["Admin", "Read", "Write", "List"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.reserved = []
        ports = {f"{server}.port{kind}": self.reserve_port()
                 for server in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")}
        self.bucket = f"http://127.0.0.1:{ports['s3.port']}/archive"
        self.process = subprocess.Popen(
            [BUILD / "seaweedfs/bin/weed", f"-logdir={folder}", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
             "-master.telemetry=false", f"-dir={folder}",
             "-s3", f"-s3.config={folder}/s3.json", "-s3.port.iceberg=0", "-volume.max=100",
             "-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=0",
             *(f"-{name}={port}" for name, port in ports.items())],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, cwd=folder)

    def reserve_port(self):
        """It stays bound, so that no other socket is given it while the store starts."""
        holder = socket.socket()
        self.reserved.append(holder)
        holder.bind(("127.0.0.1", 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return holder.getsockname()[1]

    def curl(self, path, *options, body=None):
        return subprocess.run(["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user",
                               f"{ACCESS_KEY}:{SECRET_KEY}", *options, self.bucket + path],
                              input=body, capture_output=True, check=False)

    def put(self, name, content):
        self.curl("/" + name, "--request", "PUT", "--data-binary", "@-", "--header",
                  f"x-amz-content-sha256: {hashlib.sha256(content).hexdigest()}", "--header",
                  "Content-Type: application/octet-stream", body=content).check_returncode()

    def objects(self):
        """Their sizes, by name."""
        listing = self.curl("?list-type=2").stdout.decode()
        return {name: int(size) for name, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", listing)}

    def close(self):
        self.process.kill()
        self.process.wait()
        for holder in self.reserved:
            holder.close()


def start_store(test):
    os.environ.update(AWS_ACCESS_KEY_ID=ACCESS_KEY, AWS_SECRET_ACCESS_KEY=SECRET_KEY, AWS_SESSION_TOKEN="",
                      no_proxy="127.0.0.1")
    # It binds its ports over some seconds, and exits if another process has taken one meanwhile.
    for _ in range(3):
        folder = pathlib.Path(test.enterContext(tempfile.TemporaryDirectory()))
        store = Store(folder)
        test.addCleanup(store.close)
        wait_until("the bucket is made", lambda new=store:
                   new.process.poll() is not None or new.curl("", "--request", "PUT").returncode == 0)
        if store.process.poll() is None:
            return store
    raise AssertionError(f"SeaweedFS does not start: {[log.read_text()[:2000] for log in folder.glob('*.FATAL')]}")
