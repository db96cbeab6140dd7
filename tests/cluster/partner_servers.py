"""A bank with a private authority that wants a client certificate, and a proxy. Both are on loopback."""

import contextlib
import http.server
import select
import socket
import socketserver
import ssl
import subprocess
import threading


def openssl(folder, line):
    subprocess.run(["openssl", *line.split()], cwd=folder, check=True, capture_output=True)


def certify(folder, name, issuer=None, key=None, days=30):
    """Writes NAME.crt, and NAME.key unless it is for the key of `key`."""
    if not key:
        openssl(folder, f"ecparam -name prime256v1 -genkey -out {name}.key")
    extension = "basicConstraints=CA:TRUE" if name.endswith("ca") else "subjectAltName=IP:127.0.0.1"
    openssl(folder, f"req -new -key {key or name}.key -subj /CN={name} -addext {extension} -out {name}.csr")
    signer = f"-CA {issuer}.crt -CAkey {issuer}.key" if issuer else f"-key {name}.key"
    openssl(folder, f"x509 -req -in {name}.csr {signer} -copy_extensions copy -days {days} -out {name}.crt")


class Served(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Handshakes are meant to fail."""


class MutualBank(Served):
    """Answers each POST with the name in its caller's certificate. It knows only the root."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            name = self.connection.getpeercert()["subject"][0][0][1]
            self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(name)}\r\n\r\n{name}".encode())

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), self.Handler)
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=folder / "ca.crt")
        tls.verify_mode = ssl.CERT_REQUIRED
        tls.load_cert_chain(folder / "bank.crt", folder / "bank.key")
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.origin = f"https://127.0.0.1:{self.server_address[1]}"


class Proxy(Served):
    """Notes each CONNECT, and carries out those to its `ports` on loopback."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            self.server.asked.append((self.path, self.headers["Proxy-Authorization"]))
            port = int(self.path.rpartition(":")[2])
            if port not in self.server.ports:
                self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 2\r\n\r\nno")
                return
            with socket.create_connection(("127.0.0.1", port)) as far, contextlib.suppress(OSError):
                self.wfile.write(b"HTTP/1.0 200 Connection established\r\n\r\n")
                other = {far: self.connection, self.connection: far}
                while piece := (end := select.select(other, [], [])[0][0]).recv(65536):
                    other[end].sendall(piece)

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.asked, self.ports = [], set()
