"""Runs test262 and the Web Platform Tests in a real guest, and compares its failures with our list.

Usage: javascript_suites.py test262|wpt CHECKOUT
"""

import concurrent.futures
import contextlib
import http.client
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import tomllib

from harness import BUILD, fresh_key, wait_until

HERE = pathlib.Path(__file__).parent / "javascript/conformance"


def read(path):
    return path.read_bytes().decode("utf-8", "replace")


class Guest:
    """A `tercet run` of conformance/guest.js. It may call nobody."""

    def __init__(self):
        self.process = None

    def run(self, job):
        if not self.process:
            self.log = tempfile.TemporaryFile()
            self.process = subprocess.Popen(
                [BUILD / "tercet", "run", BUILD / "languages/conformance.wasm", "--port=0", "--restart-on-crash",
                 "--memory-mib=512"], stdout=self.log, stderr=self.log)
            self.port = int(wait_until("the guest listens", lambda: re.search(
                rb"127\.0\.0\.1:(\d+)/", os.pread(self.log.fileno(), 1000, 0)))[1])
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=120)) as link:
                key = fresh_key()
                for _ in range(12):
                    link.request("POST", "/g/conformance/", json.dumps(job, ensure_ascii=False).encode(), key)
                    reply = link.getresponse()
                    text = reply.read().decode()
                    if reply.status not in (503, 504):
                        break
            if reply.status == 200:
                return text
            outcome = f"got status {reply.status}"
        except TimeoutError:
            outcome = "never finished"
        self.close()
        return outcome

    def close(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.log.close()
        self.process = None


class Node:
    def run(self, job):
        with tempfile.NamedTemporaryFile() as report:
            pathlib.Path(report.name).write_bytes(b"never finished")
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(["node", HERE / "in_node.js", report.name], input=json.dumps(job).encode(),
                               capture_output=True, check=False, timeout=60, env=os.environ | {"TZ": "UTC"})
            return report.read().decode()

    def close(self):
        pass


class Test262:
    PRELUDE = """var $262 = { global: globalThis, evalScript: (0, eval), gc() {}, detachArrayBuffer(buffer) {
                   if (!buffer.transfer) structuredClone(buffer, { transfer: [buffer] });
                   else if (!buffer.detached) buffer.transfer();
                 } };
                 function print(text) { $report(text === "Test262:AsyncTestComplete" ? "" : text); }"""

    def __init__(self, root):
        self.root = pathlib.Path(root)

    def files(self):
        return sorted(str(path.relative_to(self.root / "test")) for path in (self.root / "test").rglob("*.js")
                      if "_FIXTURE" not in path.name)

    def run(self, engine, name):
        """Gives each test of the file with its complaint, which is empty if it passed."""
        source = read(self.root / "test" / name)
        header = source.partition("/*---")[2].partition("---*/")[0]

        def listed(field):
            found = re.search(rf"^{field}:\s*(\[.*?\]|(\s+- \S+)+)", header, re.M | re.S)
            return re.findall(r"\w[\w./-]*", found[1]) if found else []
        flags = listed("flags")
        # A guest is one bundled script in one realm, on one thread.
        if "module" in flags or {"dynamic-import", "cross-realm", "IsHTMLDDA", "Atomics", "Temporal"} & {*listed("features")}:
            return {}
        includes = ["assert.js", "sta.js", *listed("includes")]
        harness = "\n".join(read(self.root / "harness" / each) for each in includes)
        strict = '"use strict";\n' * ("onlyStrict" in flags)
        scripts = [self.PRELUDE + read(self.root / "harness/doneprintHandle.js") * ("async" in flags),
                   source if "raw" in flags else f"{strict}{harness}\n{source}"]
        said = engine.run({"scripts": scripts + ['$report("")'] * ("async" not in flags), "patience": 200})
        if wanted := re.search(r"^negative:.*?type: (\w+)", header, re.M | re.S):
            said = "" if said.startswith(f"threw {wanted[1]}") else said or f"Expected a {wanted[1]}"
        return {name: said}


class WebPlatformTests:
    PATTERNS = ["console/*", "dom/abort/*", "dom/events/*", "encoding/*", "fetch/api/body/*", "fetch/api/headers/*",
                "fetch/api/request/*", "fetch/api/response/*", "hr-time/*", "html/webappapis/atob/*",
                "html/webappapis/microtask-queuing/*", "html/webappapis/structured-clone/*",
                "html/webappapis/timers/*", "streams/**/*", "url/*", "WebCryptoAPI/digest/digest.*",
                "WebCryptoAPI/*andom*", "WebCryptoAPI/sign_verify/hmac.*", "webidl/ecmascript-binding/es-exceptions/*",
                "encoding/streams/*", "FileAPI/blob/*", "FileAPI/file/File-*", "xhr/formdata/*"]
    # The tests' own server is not run, so their `fetch` gives only files of data.
    PRELUDE = """self.GLOBAL = { isWindow: () => false, isWorker: () => false, isShadowRealm: () => false };
                 self.location = { search: "", href: "http://localhost/", toString: () => "http://localhost/" };
                 self.Request = new Proxy(Request, { construct: (kind, [input, ...rest]) =>
                   new kind(typeof input === "string" ? new URL(input, location.href) : input, ...rest) });
                 crypto.subtle.generateKey ??= async () => ({ usages: [], privateKey: { usages: [] }, publicKey: { usages: [] } });
                 self.fetch = async (url) => {
                   const text = $data[`${url}`.split("/").pop()];
                   if (!text) throw new Error("needs a server");
                   return { json: async () => JSON.parse(text) };
                 };"""
    # The suite gets SharedArrayBuffer from WebAssembly, which a guest lacks.
    SHARED_BUFFERS = "self.WebAssembly ??= { Memory: class { buffer = new SharedArrayBuffer(0); } };"
    REPORTER = """add_completion_callback((tests) => $report(JSON.stringify(
                    tests.map((test) => [test.name, test.status ? `${test.message ?? "never finished"}`.slice(0, 200) : ""]))));
                  setup({ explicit_timeout: true });"""

    def __init__(self, root):
        self.root = pathlib.Path(root)

    def files(self):
        return sorted({str(path.relative_to(self.root)) for pattern in self.PATTERNS
                       for path in self.root.glob(pattern + ".any.js")})

    def run(self, engine, name):
        def find(link):
            return self.root / link[1:] if link.startswith("/") else (self.root / name).parent / link
        source = read(self.root / name)
        links = [find(link) for link in re.findall(r"^// ?META: script=(\S+)", source, re.M)]
        data = {path.name: read(path) for path in map(find, re.findall(r"""["']([\w./-]+\.json)["']""", source))
                if path.exists()}
        said = engine.run({"patience": 30_000, "scripts": [
            self.SHARED_BUFFERS * ("sab.js" in source), f"self.$data = {json.dumps(data)};{self.PRELUDE}",
            read(self.root / "resources/testharness.js"), self.REPORTER,
            ";\n".join([*(read(path) for path in links if path.exists()), source]), "setTimeout(timeout, 20000)"]})
        if not said.startswith("["):
            return {name: said}
        return {f"{name}: {ascii(test)[1:-1]}": complaint for test, complaint in json.loads(said)}


def run_files(suite, engine_type, names):
    """A guest idles for 100 ms before each restart, so each core gets several."""
    waiting, results = iter(names), {}

    def work(_):
        with contextlib.closing(engine_type()) as engine:
            for name in waiting:
                results.update(suite.run(engine, name))
    count = 3 * len(os.sched_getaffinity(0))
    with concurrent.futures.ThreadPoolExecutor(count) as pool:
        list(pool.map(work, range(count)))
    return results


def judge(suite, groups, results):
    """Prints how many failures each group of the list explains. Returns what is wrong."""
    failures = {name: complaint for name, complaint in results.items() if complaint}
    wrongs = []
    for group in groups:
        tests, complaint = re.compile("|".join(group["tests"])), re.compile(group.get("complaint", ""))
        explained = [name for name, said in failures.items() if tests.search(name) and complaint.search(said)]
        if group.get("fails_in_node"):
            in_node = run_files(suite, Node, {name.partition(": ")[0] for name in explained})
            explained = [name for name in explained if in_node.get(name)]
        print(f"{len(explained):6} {group['why']}")
        if not explained:
            wrongs.append(f"nothing fails for this reason: {group['why']}")
        for name in explained:
            del failures[name]
    return wrongs + [f"{name}: {complaint}" for name, complaint in sorted(failures.items())]


def main(name, folder):
    if not os.path.isdir(folder):
        print(f"Skipped, since there is no checkout at {folder}.")
        return 77
    suite = {"test262": Test262, "wpt": WebPlatformTests}[name](folder)
    expected = tomllib.loads(read(HERE / f"{name}.toml"))
    results = run_files(suite, Guest, [file for file in suite.files() if not re.search("|".join(expected["not_run"]), file)])
    print(f"{len(results)} tests ran, and {sum(map(bool, results.values()))} failed:")
    wrongs = judge(suite, expected["failures"], results)
    print(*wrongs, f"{len(wrongs)} unexpected", sep="\n")
    return 1 if wrongs else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2]))
