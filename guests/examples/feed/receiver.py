"""Keeps PostgreSQL in step with a guest's store. It checks each batch's signature, and schema.sql does the rest.

It speaks plain HTTP, so put a proxy with TLS in front of it if the gateways are on other machines.
"""

import argparse
import base64
import contextlib
import hmac
import http.server
import pathlib
import time

import psycopg
import psycopg.rows

LARGEST_BATCH = 1 << 20
OLDEST_SIGNATURE_S = 300


class Receiver(http.server.ThreadingHTTPServer):
    def __init__(self, port: int, database: str, key: bytes) -> None:
        self.database = database
        self.key = base64.b64decode(key.removeprefix(b"whsec_")) if key.startswith(b"whsec_") else key
        with contextlib.closing(psycopg.connect(database, autocommit=True)) as connection:
            connection.execute(pathlib.Path(__file__).with_name("schema.sql").read_bytes())
        super().__init__(("127.0.0.1", port), Handler)


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Receiver
    postgres: psycopg.Connection[psycopg.rows.TupleRow] | None = None

    def do_POST(self) -> None:  # pylint: disable=invalid-name
        size = self.headers.get("Content-Length", "")
        if not size.isdecimal() or int(size) > LARGEST_BATCH:
            self.send_error(413)
            return
        body = self.rfile.read(int(size))
        self.send_response_only(self.take(body) if self.is_signed(body) else 401)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def is_signed(self, body: bytes) -> bool:
        sent_at = self.headers.get("Webhook-Timestamp", "")
        if not sent_at.isdecimal() or abs(time.time() - int(sent_at)) > OLDEST_SIGNATURE_S:
            return False
        signed = f"{self.headers['Webhook-Id']}.{sent_at}.".encode() + body
        expected = b"v1," + base64.b64encode(hmac.digest(self.server.key, signed, "sha256"))
        return hmac.compare_digest(expected, self.headers.get("Webhook-Signature", "").encode())

    def take(self, body: bytes) -> int:
        try:
            self.postgres = self.postgres or psycopg.connect(self.server.database, autocommit=True)
            [(status,)] = self.postgres.execute("select take_batch(%s::jsonb)", [body.decode()])
            return int(status)
        except psycopg.Error as error:
            self.log_error("%s", error)
            self.close_connection = True
            return 503

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # A gateway has died, and the next sends its batch again.
            super().handle()
        if self.postgres:
            self.postgres.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--database", required=True, help="a connection string, such as dbname=reports")
    parser.add_argument("--key-file", type=pathlib.Path, required=True, help="the guest's secret feed-signing-key")
    arguments = parser.parse_args()
    key = arguments.key_file.read_bytes().removeprefix(b"\xef\xbb\xbf").rstrip(b"\r\n")
    if not key:
        parser.error(f"{arguments.key_file} is empty")
    Receiver(arguments.port, arguments.database, key).serve_forever()


if __name__ == "__main__":
    main()
