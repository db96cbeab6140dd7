"""Where JavaScript still differs from Node with no error. See tests/cluster/open_bugs.py."""

import json
import os
import subprocess

from harness import BUILD, ClusterTest
from open_bugs import demand, open_bug


class OpenJavaScript(ClusterTest):
    SHARED = {"hosts": 3}

    def compare(self, expression):
        self.cluster.run("deploy", "app", BUILD / "languages/javascript.wasm")
        self.addCleanup(self.cluster.run, "stop", "app", "--yes")
        ours = self.cluster.insist("app", "POST", "/evaluate", f"return {expression};").json
        nodes = json.loads(subprocess.check_output(["node", "-p", f"JSON.stringify({expression})"], env=os.environ | {"TZ": "UTC"}))
        unlike = [pair for pair in zip(ours, nodes, strict=True) if pair[0] != pair[1]]
        demand(not unlike, f"{len(unlike)} of {len(ours)} differ from Node's, such as {unlike[:3]}")

    @open_bug
    def test_odd_dates(self):
        texts = ["1", "0", "2027", "Jan 2027", "Jan 7", "order 7", "1/7", "2027/01/07", "2027.01.07", "07.01.2027", "7 January 2027 5pm", "7 Jan 2027 5:00 pm",
                 "Jan 7, 2027 12:30 AM EST", "Jan 7th 2027", "Thu, 07-Jan-27 10:00:00 GMT", "20270107", "2027-1-7", "Feb 30 2027", "2027-01-07 10:00 CET",
                 "Thu Jan 07 2027 10:00:00 GMT+0100 (CET)", "2027-01-07T10:00:00+01", "2027-01-07 10:00:00+01", "1/7/49", "1/7/50", "Sept 7 2027", "Jan 7 2027 13:00 pm"]
        self.compare(f"{json.dumps(texts)}.map((text) => `${{text}}: ${{new Date(text).toJSON()}}`)")

    @open_bug
    def test_the_last_bit_of_math(self):
        self.compare('["exp", "log", "sinh"].flatMap((name) => Array.from({ length: 100 }, (_, n) => `${Math[name](1 + n / 7)}`))')

    @open_bug
    def test_an_errors_stack_is_its_own(self):
        self.compare('[Object.hasOwn(new Error(), "stack")]')
