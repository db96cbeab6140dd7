#!/usr/bin/env python3
"""Payments that each check a token, encrypt a card and sign a webhook, in Go and in JavaScript.

    make language-guests && benchmarks/crypto/run.py go:1000 js:200

Each run has a fresh cluster of three hosts, with default settings. A wrong reply makes it fail.
"""

import argparse
import base64
import os
import pathlib
import secrets
import subprocess
import sys

HERE = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "tests" / "cluster"))
from harness import BUILD, Cluster  # noqa: E402

KEY_FLAGS = {"RS256": ["-algorithm", "RSA"], "ES256": ["-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]}


def cpu_seconds(cluster: Cluster, node: str) -> float:
    fields = pathlib.Path(f"/proc/{cluster.pid(node)}/stat").read_text(encoding="utf-8").split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, language: str, algorithm: str, rate: str, seconds: str) -> str:
    key, secret = cluster.folder / "issuer.pem", secrets.token_hex(16)
    subprocess.run(["openssl", "genpkey", "-quiet", *KEY_FLAGS[algorithm], "-out", key], check=True)
    issuer = base64.b64encode(subprocess.check_output(["openssl", "pkey", "-in", key, "-pubout", "-outform", "DER"]))
    url = cluster.report("deploy", "acquirer", BUILD / f"languages/tokens-{language}.wasm",
                         f"--env=ISSUER={issuer.decode()}", f"--env=ALGORITHM={algorithm}", f"--env=SECRET={secret}",
                         *(["--listen"] if language == "go" else []))["url"]
    before = cpu_seconds(cluster, "h1")
    said = subprocess.check_output(["node", HERE / "load.mjs", url, algorithm, key, secret, rate, seconds], text=True)
    each = (cpu_seconds(cluster, "h1") - before) / int(said.split()[0])
    return f"{said.strip()}; {1000 * each:.2f} ms of a host for each"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="+", metavar="LANGUAGE:RATE")
    parser.add_argument("--seconds", default="10")
    options = parser.parse_args()
    for load in options.loads:
        language, rate = load.split(":")
        for algorithm in KEY_FLAGS:
            cluster = Cluster(hosts=3, gateways=1)
            try:
                print(f"{language} {algorithm} at {rate}/s:", measure(cluster, language, algorithm, rate, options.seconds), flush=True)
            finally:
                cluster.close()


if __name__ == "__main__":
    main()
