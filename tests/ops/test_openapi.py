"""docs/openapi.yaml describes the routes that nodes really have, who gets in, and what they say."""

import base64
import fnmatch
import json
import pathlib
import re
import urllib.parse

import jsonschema
import yaml
from harness import ClusterTest, request, wait_until, wasm

SPEC = yaml.safe_load((pathlib.Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
OPERATIONS = {operation["operationId"]: {**operation, "method": method.upper(), "path": path}
              for path, item in SPEC["paths"].items()
              for method, operation in item.items() if method != "parameters"}
NODES = {"controller": "c1", "gateway": "g1", "host": "h1"}


def closed(schema):
    """The description leaves room for later releases, but must say all that this one does."""
    return {"required": list(schema["properties"]), **schema, "additionalProperties": False}


COMPONENTS = {"schemas": {name: closed(schema)
                          for name, schema in SPEC["components"]["schemas"].items()}}


def validate(value, schema):
    jsonschema.Draft202012Validator({**schema, "components": COMPONENTS}).validate(value)


class Description(ClusterTest):
    SHARED = {"hosts": 7, "gateways": 2, "archivers": 1}

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        page = urllib.parse.urlsplit(cls.cluster.report("page")["url"])
        cls.tokens = {"operator": cls.cluster.token, "viewer": page.path.split("/")[2],
                      "tenant": json.loads(cls.cluster.run("token", "ann").stdout)["token"]}

    def setUp(self):
        self.called = set()

    def send(self, name, body=None, who="operator", node=None, headers=None, **parameters):
        operation = OPERATIONS[name]
        port = operation["tags"][0]
        origin = self.cluster.nodes[node or NODES[port]]["url" if port == "client" else "admin_url"]
        path = re.sub(r"\{(\w+)\}", lambda hole: str(parameters.get(hole[1], "-")), operation["path"])
        path += "?list=2e" if name.endswith("FileTicket") else ""
        return request(operation["method"], origin + path, body, headers, self.tokens.get(who))

    def call(self, name, status, body=None, **options):
        """Fails unless the reply has that status, and both it and the request are as described."""
        operation = OPERATIONS[name]
        described_body = operation.get("requestBody", {})
        schema = described_body.get("content", {}).get("application/json")
        if schema and (body is not None or described_body.get("required", True)):
            validate(body, schema["schema"])
        reply = self.send(name, body, **options)
        self.assertEqual(reply.status, status, f"{name}: {reply.body}")

        described = operation["responses"].get(str(status)) or operation["responses"]["default"]
        if "$ref" in described:
            described = SPEC["components"]["responses"][described["$ref"].rpartition("/")[2]]
        if reply.body:
            kind = reply.headers["Content-Type"].partition(";")[0]
            [content] = [content for pattern, content in described["content"].items()
                         if fnmatch.fnmatch(kind, pattern)]
            if "schema" in content:
                validate(reply.json, content["schema"])
        self.called.add(name)
        return reply

    def test_each_admin_port_has_exactly_the_routes_described(self):
        for role, node in NODES.items():
            described = [operation["method"] + " " + re.sub(r"\{\w+\}", "*", operation["path"])
                         for operation in OPERATIONS.values() if role in operation["tags"]]
            self.assertCountEqual(self.send("getRoutes", node=node).json, described, role)

    def test_each_route_lets_in_exactly_those_described(self):
        for name, operation in OPERATIONS.items():
            allowed = {who for way in operation.get("security", SPEC["security"]) for who in way}
            for role in set(operation["tags"]) - {"client"}:
                for who in ("viewer", "tenant", "nobody"):
                    status = self.send(name, who=who, node=NODES[role]).status
                    self.assertEqual(status not in (401, 403), who in allowed, (name, role, who))

    def test_a_path_takes_only_the_viewers_token(self):
        for who, token in {**self.tokens, "nobody": "", "a guess": "0" * 64}.items():
            url = f"{self.cluster.nodes['c1']['admin_url']}/view/{token}"
            self.assertEqual(request("GET", url + "/page/index.html").status,
                             200 if who == "viewer" else 401)
            self.assertEqual(request("PUT", url + "/v1/hosts/h1/drain").status,
                             403 if who == "viewer" else 401)

    def test_every_operation_answers_as_described(self):
        guest = self.deploy_and_call()
        self.look_at(guest)
        self.back_up_and_restore(guest)
        self.manage()
        self.assertCountEqual(self.called, OPERATIONS)

    def deploy_and_call(self):
        module = base64.b64encode(wasm("hello").read_bytes()).decode()
        shop = {"name": "shop", "wasm": module, "tenant": "ann", "gateway": "g1", "on": ["h1", "h2", "h3"]}
        guest = self.call("deployGuest", 200, shop).json
        self.call("deployGuest", 409, {"name": "shop", "wasm": module})
        self.call("deployGuest", 507, {**shop, "name": "twin"})

        def call_shop(status, body="x", node="g1", guest="shop", **headers):
            self.call("callGuest", status, body, who="nobody", node=node, guest=guest,
                      headers={"Idempotency-Key": "one", **headers})
        call_shop(202, Prefer="respond-async")
        call_shop(200)
        call_shop(422, body="y")
        call_shop(404, guest="none")
        call_shop(200, node="g2")
        return guest

    def look_at(self, guest):
        for who in ("operator", "tenant"):
            self.assertTrue(self.call("getStatus", 200, who=who).json["guests"])
            self.call("getGuest", 200, who=who, guest="shop")
        self.call("getGuest", 404, guest="none")
        self.call("findLeader", 204)
        self.call("acceptKeys", 204, guest="shop")
        self.call("findFinalBackup", 404, state="0" * 64)
        self.call("checkRestorable", 204, who="tenant", guest="shop")
        self.call("drainGuest", 204, guest="shop")
        self.call("beginReview", 204, guest="shop")
        self.call("decideCall", 409, {"calls": [{"number": 1, "status": 200, "body": ""}], "first_sendings": []}, guest="shop")
        self.call("endReview", 204, guest="shop")
        for name in ("getLogs", "getDecisions", "getHostedLogs", "getHostedDecisions",
                     "getDeadlines", "getHostedDeadlines", "getEtcdCounters", "getTargets",
                     "getEtcdCredentials", "getUsage", "getHostedUsage", "getHeldCalls", "getHostedCalls",
                     "getFileTicket", "getHostedFileTicket"):
            wait_until(f"{name} lists something",
                       lambda: self.call(name, 200, guest="shop", id=guest["id"]).json)
        self.assertTrue(self.call("getGuestTargets", 200, who="tenant").json)
        for name in ("getGuestMetrics", "getHostedMetrics"):
            self.call(name, 200, guest="shop", id=guest["id"])
        self.call("decideHostedCall", 409, {"calls": [{"number": 1, "status": 200, "body": ""}], "first_sendings": []}, id=guest["id"])
        self.call("getPage", 200, file="index.html")
        for node in NODES.values():
            for name in ("getHealth", "getMetrics", "getCounters", "getCredentials", "getRoutes"):
                self.call(name, 200, node=node)

    def back_up_and_restore(self, guest):
        parcel = self.call("backUpGuest", 200, guest="shop").json
        self.assertEqual(len(self.call("download", 200, piece=parcel["id"] + ".0").body), parcel["size"])
        self.call("download", 404, piece=parcel["id"] + ".0")

        order = self.call("orderSnapshot", 200, {"at_least": 1, "revision": 0}, id=guest["id"]).json
        self.call("concludeBackup", 409, order, id=guest["id"])
        later = self.call("orderSnapshot", 200, {"at_least": 0, "revision": 0}, id=guest["id"]).json
        self.call("concludeBackup", 200, later, id=guest["id"])
        order["revision"] = self.cluster.guest("shop")["revision"]
        wait_until("h1 has the snapshot", lambda: self.send("exportState", order, id=guest["id"]).status == 200)
        parcel = self.call("exportState", 200, order, id=guest["id"]).json
        self.call("upload", 204, self.call("downloadExport", 200, piece=parcel["id"] + ".0").body, piece="a.0")
        module = base64.b64encode(wasm("hello").read_bytes()).decode()
        copy = {"name": "copy", "wasm": module, "protect": True, "on": ["h4", "h5", "h6"]}
        self.call("restoreGuest", 404, copy, who="tenant", id="a")
        self.call("restoreGuest", 200, copy, id="a")
        self.call("stopGuest", 403, guest="copy")
        self.call("stopProtectedGuest", 204, guest="copy")

    def manage(self):
        harmless = {name: {"integer": 0, "number": 0, "boolean": False, "array": []}[member["type"]]
                    for name, member in COMPONENTS["schemas"]["Fault"]["properties"].items()}
        self.call("injectFault", 204, harmless)
        self.call("startRecording", 204, {"one_in": 1})
        self.call("stopRecording", 204)
        self.call("getRecord", 200, offset=0)
        self.call("discardKept", 404, id="7")
        self.call("rebuild", 200, {"dry_run": True, "lost": [], "force": [], "guest": ""})
        self.assertEqual(self.call("restoreSite", 200).json, [])
        self.call("restoreFromArchive", 404, {"succession": 0, "replace": False, "force": False, "until": 1, "accept_loss": False}, guest="unknown")
        self.call("getEtcdHealth", 200)
        self.call("drainHostForRoll", 204, host="h7")
        self.call("drainHost", 204, host="h7")
        self.call("undrainHost", 204, host="h7")
        self.call("forgetNode", 409, id="h7")
        self.call("forgetNeededNode", 409, id="h7")
        self.call("issueToken", 200, tenant="bob")
        self.call("setQuota", 204, {"max_guests": 3}, tenant="bob")
        self.call("issueNextToken", 200, tenant="bob")
        self.call("endFormerToken", 204, tenant="bob")
        self.call("closeToCallers", 204, guest="shop")
        self.call("openToCallers", 204, guest="shop")
        self.call("nameFormerCallerToken", 204, {"token": "older"}, guest="shop")
        self.call("setCallerToken", 204, {"token": "sesame", "overlap": True}, guest="shop")
        self.call("endFormerCallerToken", 204, guest="shop")
        self.call("revokeNode", 204, id="h99")
        self.call("revokeNeededNode", 204, id="h98")
        self.call("getRevoked", 200)
        self.call("checkRevocation", 409, id="h97")
        wait_until("c1 has read the revocation", lambda: self.send("checkRevocation", id="h99").status == 204)
        self.call("checkRevocation", 204, id="h99")
        self.call("noteRotation", 204, {"subject": "authority", "detail": "step 1"})
        self.call("getBooks", 200)
        self.assertTrue(self.call("getActions", 200, who="tenant", page="for-ann.0").json)
        self.call("getQuota", 200, tenant="bob")
        self.call("revokeToken", 204, tenant="bob")
        self.call("forceRecovery", 409, guest="shop")
        self.call("salvage", 409, guest="shop")
        self.call("upgradeGuest", 200, {"env": ["VERSION=2"], "discard_memory": True}, guest="shop")
        self.call("moveGuest", 200, {"gateway": "g2"}, guest="shop")
        self.call("stopGuest", 204, guest="shop")
