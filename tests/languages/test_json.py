"""The JSON that a host parses for a guest is what Go gives outside Tercet, and what Node gives."""

import os
import pathlib
import random
import subprocess

from harness import BUILD, ClusterTest, fresh_key, request, wait_until

SOURCES = pathlib.Path(__file__).parent / "json"
OUTSIDE = {
    "go": [os.environ.get("TERCET_GO", "/usr/lib/go-1.23/bin/go"), "run", "-C", "go", "-buildvcs=false", "."],
    "js": ["node", "--input-type=module", "-e", """import fs from "fs"; import { describeAll } from "./guest.js";
           process.stdout.write(await describeAll(fs.readFileSync(0, "utf8")));"""],
}

# The names are those of json/go/main.go.
MEMBERS = r"""
    "from":48 | "FROM":null | "reference":"2ee9aa0b77" | "Referencx":-70000 | "referencE":"<a&b>\u2028" | "sub":"m-1" | "exp":4000000000
    "items":[{"sku":"caf\u00e9 \"é\"","price":-171,"Taxed":true},{"SKU":"b","ſKu":"c","Taxed":null},{}] | "items":[] | "sku":"x"
    "Rate":-1.5e3 | "Rate":9007199254740993 | "Small":1e-2 | "Pair":[1,255,3] | "Sealed":"AQID" | "When":"2027-01-08T10:00:00Z"
    "Tags":{"a":[1,-0,0.1,{"__proto__":null}],"2":true,"1":"\ud83d\ude00","a":2} | "Labels":{"b":"x","a":"y\u0000","":null}
    "ByName":{"k":{"price":7},"n":null} | "ByNumber":{"12":true} | "Any":{"price":1,"toJSON":[18446744073709551615]} | "Any":null
    "Noted":{"Inner":1} | "Noted":{"Inner":9} | "Noted":null | "Notes":[1,null,"x"] | "Code":"a\tb" | "Codes":"c" | "Raw":[1, {"a" : 2}]
    "Number":1.10 | "Next":{"Next":{"exp":1,"items":[{"price":12345}]}} | "Unusual":{"Depth":3,"Cents":"12"} | "x":[1,2] | "fr\u006fm":1
""".replace("\n", " | ").split(" | ")[1:-1]
VALUES = ["null", "true", "1", "-1", "1.5", "1e999", "300", "9223372036854775808", '"text"', r'"\ud800"', "[]", "{}", '[1,"a",2]']
LETTERS = b'{}[]",:\\-+.eE019 \t\nnultrFSK\x00\x7f\xc3\xff'


def mutated_texts(count, seed):
    draw = random.Random(seed)
    for _ in range(count):
        members = [member.strip() if draw.random() < 0.85 else f"{member.partition(':')[0]}:{draw.choice(VALUES)}"
                   for member in draw.choices(MEMBERS, k=draw.randint(1, 5))]
        shapes = ["{" + ",".join(members) + "}", "[" + ",".join(draw.choices(VALUES, k=2)) + "] ", draw.choice(VALUES)]
        text = bytearray(draw.choices(shapes, [8, 1, 1])[0].encode())
        for _ in range(draw.choice([0, 0, 1, 1, 2])):
            at = draw.randint(0, len(text))
            text[at:at + draw.randint(0, 1)] = draw.choices(LETTERS, k=draw.randint(0, 1))
        yield bytes(text)


class JsonComparison(ClusterTest):
    def serve(self, language):
        flags = ["--listen"] if language == "go" else []
        return self.start(hosts=3).report("deploy", "app", BUILD / f"languages/json-{language}.wasm", *flags)["url"]

    def ask(self, url, body):
        """On busy cores long work gets 504, and what follows it 503. So this repeats its key."""
        key = fresh_key()

        def once():
            reply = request("POST", url, body, key)
            return None if reply.status in (503, 504) else reply
        return wait_until("the texts are described", once).body

    def compare(self, language, texts):
        url = self.serve(language)
        for first in range(0, len(texts), 70):
            some = texts[first:first + 70]
            body = "\n".join(text.hex() for text in some).encode()
            outside = subprocess.check_output(OUTSIDE[language], input=body, cwd=SOURCES,
                                              env=os.environ | {"GOTOOLCHAIN": "local"}).split(b"\n")
            inside = self.ask(f"{url}/", body).split(b"\n")
            self.assertGreater(len(outside), len(some))
            for text, own, theirs in zip(some, inside, outside):
                self.assertTrue(own == theirs, f"{text[:500]}\ngives {own[:3000]}\nand not {theirs[:3000]}")
            self.assertEqual(inside[len(some):], outside[len(some):])


class Json(JsonComparison):
    TEXTS = list(mutated_texts(int(os.environ.get("TERCET_JSON_TEXTS", "420")), seed=1))

    def test_encoding_json_gives_the_same_as_outside_tercet(self):
        self.compare("go", self.TEXTS)

    def test_json_parse_gives_what_node_gives(self):
        self.compare("js", self.TEXTS)

    def check_costs(self, language):
        """The times are the guest's own, and virtual. Its own parser would take over 3 ms."""
        costs = self.ask(self.serve(language) + "/costs", '{"note":"' + "x" * 50_000 + '"}').split()
        self.assertEqual([int(cost) < 1500 for cost in costs], [True, True], costs)

    def test_go_leaves_the_parsing_to_the_host(self):
        self.check_costs("go")

    def test_javascript_leaves_the_parsing_to_the_host(self):
        self.check_costs("js")
