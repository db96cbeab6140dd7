"""Calls to etcd, in the fleet whose folder from `tercet fleet` holds TERCET_CLUSTER."""

import http.client
import json
import os
import pathlib
import ssl
from typing import Any


def fleet_folder() -> pathlib.Path:
    return pathlib.Path(os.environ["TERCET_CLUSTER"]).parent


def member_urls() -> dict[str, str]:
    """By machine."""
    contacts = json.loads((fleet_folder() / "fleet.json").read_text())
    return {peer.partition("-e1=")[0]: url
            for peer, url in zip(contacts["etcd_peers"], contacts["etcd_clients"])}


def ask_member(url: str, path: str, body: dict[str, Any]) -> http.client.HTTPResponse:
    keys = next(fleet_folder().glob("nodes/*-e1"))
    tls = ssl.create_default_context(cafile=keys / "ca.crt")
    tls.load_cert_chain(keys / "node.crt", keys / "node.key")
    connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=tls, timeout=3)
    connection.connect()
    connection.sock.settimeout(None)  # A watch may be silent for any time.
    connection.request("POST", path, json.dumps(body))
    response = connection.getresponse()
    if response.status != 200:
        raise http.client.HTTPException(f"{url}{path}: {response.read().decode()}")
    return response
