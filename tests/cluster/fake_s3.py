"""An S3 bucket on loopback that fails on demand, and a site whose archiver keeps its copy there."""

import http.server
import os
import shutil
import threading
import urllib.parse
from unittest import mock

from harness import wait_until
from sites import SiteTest


class Bucket(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            sent = self.rfile.read(int(self.headers["Content-Length"] or 0))
            status, body = self.server.answer(self.command, urllib.parse.urlsplit(self.path), sent)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.objects = {}
        self.failure = lambda method, name: None  # Gives a status, or one and a body, to fail that request.
        self.first_page_is_empty = False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def answer(self, method, url, sent):
        name = url.path.removeprefix("/bucket").removeprefix("/a1/")
        if failure := self.failure(method, name):
            return failure if isinstance(failure, tuple) else (failure, b"")
        if method == "PUT":
            self.objects[name] = sent
        elif method == "DELETE":
            self.objects.pop(name, None)
        elif name:
            return (200, self.objects[name]) if name in self.objects else (404, b"")
        else:
            return 200, f"<ListBucketResult>{self.page(urllib.parse.parse_qs(url.query))}</ListBucketResult>".encode()
        return 200, b""

    def page(self, query):
        """A token is 1+/= and then the last name of its page."""
        [token], prefix = query.get("continuation-token", [""]), query["prefix"][0].removeprefix("a1/")
        after = token.removeprefix("1+/=")
        names = [name for name in sorted(self.objects) if name.startswith(prefix) and name > after]
        if self.first_page_is_empty and not token.startswith("1+/="):
            return "<IsTruncated>true</IsTruncated><NextContinuationToken>1+/=</NextContinuationToken>"
        page = "".join(f"<Contents><Key>a1/{name}</Key></Contents>" for name in names[:1000])
        if len(names) <= 1000:
            return page
        return f"{page}<IsTruncated>true</IsTruncated><NextContinuationToken>1+/={names[999]}</NextContinuationToken>"


class BucketTest(SiteTest):
    def setUp(self):
        self.bucket = self.enterContext(Bucket())
        self.addCleanup(self.bucket.shutdown)
        self.enterContext(mock.patch.dict(os.environ, AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="secret",
                                          no_proxy="127.0.0.1"))
        self.start(hosts=7, archivers=1, s3_url=f"http://127.0.0.1:{self.bucket.server_port}/bucket")
        self.commands["a1"].append("--close-every=1s")
        self.launch("a1")

    def open_till(self):
        self.cluster.deploy("till", "payments", "--archive=all")
        self.pay()
        self.await_copy()

    def await_copy(self):
        """Of three new catalogs in S3, the last was written after this began."""
        seen = set()
        wait_until("S3 has the catalog", lambda: seen.add(self.bucket.objects.get("catalog")) or len(seen) > 3)

    def restore_from_s3(self):
        """The till must await its review, which this then ends."""
        self.lose_site()
        shutil.rmtree(self.archive_of("a1"))
        self.open_new_site("a1")
        restored = self.cluster.run("restore", "--site", "--force", check=False)
        self.assertEqual(self.cluster.guest("till")["hold"], "review", restored.stderr)
        self.assertIn("till is restored, and may not know all calls", restored.stdout)
        self.cluster.run("calls", "till", "--release")
        return restored
