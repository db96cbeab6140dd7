// Uses of the web's APIs and of the language, whose results must be the same here as in Node.

// The same numbers in both, with no floating point.
let state = 1;
const below = (limit) => ((state = (Math.imul(state, 1103515245) + 12345) >>> 0) >>> 8) % limit;
const anyOf = (choices) => choices[below(choices.length)];
const times = (count, make) => Array.from({ length: count }, (_, index) => make(index));
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function outcomeOf(action) {
  try {
    return await action();
  } catch (error) {
    return `throws ${error.name}`;
  }
}
const outcomes = async (...actions) => Promise.all(actions.map(outcomeOf));
const each = (inputs, action) => Promise.all(inputs.map(async (input) => [input, await outcomeOf(() => action(input))]));

const fieldsOf = async (message) => Promise.all([...(await message.formData())].map(async ([name, value]) =>
  [name, typeof value === "string" ? value : [value.name, value.type, ...new Uint8Array(await value.arrayBuffer())]]));

const URL_PARTS = ["href", "origin", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash"];
const partsOf = (url) => URL_PARTS.map((part) => url[part]);
const URLS = [
  "HTTP://Example.COM:80", "https://a:b@c:8443/d/./e/../f?g=h i#j k", "https://u@x:443/%2e%2E/é?é='#`", "http://[::1]:81/",
  "http://a/b/..", "http://a//b//", "http:\\\\a\\b", " http://a/\tb ", "http://a:65536/", "http://a b/", "http://", "http://a:/?#",
  "http://a@b@c/", "mailto:someone@example.com?subject=hi", "postgres://u:p@db:5432/ledger", "urn:isbn:1", "/no/base", "",
];
const HOSTS = [
  "[deadbeef]", "[::::]", "[:]", "[]", "[zz]", "[::1", "[1:2]", "[1.2.3.4]", "[::]", "[1::]", "[::A]", "[1::2::3]", "[:1::2]", "[12345::]",
  "[1:2:3:4:5:6:7:8]", "[1:2:3:4:5:6:7::]", "[1:2:3:4::5:6:7:8]", "[1:2:3:4:5:6:7:8:9]", "[::ffff:1.2.3.4]", "[1:2:3:4:5:6:1.2.3.4]",
  "[::1.2.3]", "[::1.2.3.4.]", "[::1.2.3.256]", "[::1.2.3.04]", "[1.2.3.4::]", "%5b%3a%3a1%5d", "10.0.0.1", "255.255.255.255.", "256.1.1.1",
  "1.1.1.256", "1.2.3.4.5", "1..2", "1.65536", "1.16777216", "4294967295", "4294967296", "0x7F.1", "0x", "0377.1", "08.1", "a.1", "1.a", "a1",
];
const REFERENCES = ["", "g", "./g", "g/", "/g", "//g", "?y", "g?y#s", "#s", ".", "..", "../..", "../../../g", "http:g", "https:g", "g:h"];

function randomJson(depth) {
  const scalars = ["0", "7", "-3", "-0", "123456789", "1234567890", "1.5", "2e3", "true", "false", "null", '""', '"plain text of some length"',
    '"é€😀"', '"a\\"b\\\\"', '"\\u0041\\n"'];
  const keys = ['"a"', '"amount"', '"amouNt"', '"0"', '"17"', '""', '"é"', '"\\u0061"', '"__proto__"', `"k${below(900)}"`];
  const kind = depth > 3 ? 0 : below(3);
  if (kind === 0) return anyOf(scalars);
  const items = times(below(5), () => (kind === 1 ? "" : `${anyOf(keys)}${anyOf([":", " : "])}`) + randomJson(depth + 1));
  return kind === 1 ? `[${items.join(",")}]` : `{${items.join(anyOf([",", ",\n\t"]))}}`;
}

function damaged(text) {
  const at = below(text.length);
  return text.slice(0, at) + anyOf(["", ",", "]", "}", '"', ":", "x", "\0", "\\", "0", ".", "-", "e", "'", "\n", "\v"]) + text.slice(at + below(2));
}

function streamOf(...texts) {
  return new ReadableStream({
    async pull(controller) {
      await sleep(1);
      if (texts.length) controller.enqueue(new TextEncoder().encode(texts.shift()));
      else controller.close();
    },
  });
}

// Values at the edges of each way of holding one, and how to tell any two results apart.
const anyBigInt = () => anyOf([1n, -1n]) * anyOf([BigInt(below(100)), (1n << BigInt(anyOf([15, 30, 31, 32, 53, 63, 64, 96]))) + BigInt(below(3) - 1)]);
const anyNumber = () => anyOf([1, -1]) * anyOf([below(4), below(1e6) / 100, 2 ** anyOf([30, 31, 32, 53, 64]) + below(3) - 1, Infinity, NaN]);
const anyValue = () => anyOf([anyBigInt, anyNumber, anyNumber, () => anyOf(["", "0", " 2 ", "-1", "1.5", "0x10", "a", null, undefined, true, [], [1], {}])])();
const anyText = () => times(below(7), () => anyOf(["a", "b", "1", " ", "é", "ß", "😀", "\n", "$&", "A"])).join("");
const exactly = (value) => JSON.stringify([value], (_, inner) => (typeof inner === "object" ? inner : `${typeof inner} ${Object.is(inner, -0) ? "-0" : inner}`));
const OPERATORS = ["+", "-", "*", "/", "%", "&", "|", "^", "<", "<=", ">", "==", "==="];

function callsOf(make, names) {
  return outcomes(...times(1500, () => {
    const [target, name, parameters] = [make(), anyOf(names), times(below(4), anyValue)];
    return () => exactly([name, target[name](...parameters), target]);
  }));
}

export const cases = {
  urls: () => each(URLS, (text) => partsOf(new URL(text))),

  addresses: () => each(HOSTS, (host) => ["http", "db"].map((scheme) => URL.canParse(`${scheme}://${host}/`))),

  references: () => each(REFERENCES, (text) => new URL(text, "http://a/b/c/d;p?q#f").href),

  urlSetters: () =>
    each(
      [["protocol", "https"], ["protocol", "x"], ["username", "a@b"], ["password", ":"], ["host", "B:1"], ["host", "b"], ["hostname", "c"],
        ["port", "80"], ["port", 99], ["pathname", "x y/../z?"], ["search", "?a=#"], ["search", ""], ["hash", "#h"], ["href", "ws://z/?k=v"]],
      ([part, value]) => {
        const url = new URL("http://a:8080/p?q=1#f");
        const { searchParams } = url;
        url[part] = value;
        return [url.href, [...searchParams]];
      },
    ),

  searchParams() {
    const url = new URL("http://a/?b=2&a=x+y%20z&b=%E2%82%AC&c&d=%zz%ff&e=1=2");
    const { searchParams } = url;
    const read = [[...searchParams], searchParams.get("b"), searchParams.getAll("b"), searchParams.get("no"), searchParams.has("b", "3")];
    searchParams.set("b", "&=+~*é");
    searchParams.append("a", 1);
    searchParams.delete("c");
    searchParams.sort();
    return [read, url.href, `${new URLSearchParams({ a: 1, "b c": null })}`, new URLSearchParams([["k", "v"]]).size];
  },

  headers() {
    const headers = new Headers({ "X-B": " 1 ", "x-a": 2 });
    headers.append("x-b", "3");
    for (const cookie of ["a=1", "b=2"]) headers.append("Set-Cookie", cookie);
    headers.set("X-Empty", "");
    const copy = new Headers(headers);
    copy.delete("X-A");
    copy.set("x-B", "4");
    return outcomes(
      () => [[...headers], [...copy.keys()], headers.get("X-B"), headers.get("x-empty"), copy.has("x-a"), headers.getSetCookie()],
      () => headers.set("a b", "1"),
      () => headers.append("a", "1\r\nInjected: 1"),
      () => headers.get(""),
      () => new Headers([["a"]]),
    );
  },

  responses: () =>
    outcomes(
      ...[undefined, "é", new Uint8Array([0, 104, 105, 0]).subarray(1, 3), new URLSearchParams("a=b"), 5, streamOf("x", "y")].map(
        (body) => async () => {
          const response = new Response(body);
          return [response.status, [...response.headers], response.body === null, await response.clone().text(), await response.text(), response.bodyUsed];
        },
      ),
      async () => {
        const response = Response.json({ a: 1 }, { status: 402, statusText: "Pay", headers: { "X-A": "1" } });
        const copy = new Response(response.body, response);
        return [copy.ok, copy.status, copy.statusText, [...copy.headers], await copy.json()];
      },
      async () => {
        const response = new Response("once");
        await response.arrayBuffer();
        return response.text();
      },
      ...[
        (first) => new Response(first.body),
        (first) => new Request("http://a", { method: "POST", body: first.body, duplex: "half" }),
        (first) => first.clone(),
        (first) => first.text(),
        (first) => first.bodyUsed,
      ].flatMap((again) =>
        [
          (first) => first.text(),
          (first) => new Response(first.body).text(),
          async (first) => {
            const reader = first.body.getReader();
            await reader.read();
            reader.releaseLock();
          },
        ].map((read) => async () => {
          const first = new Response("the receipt");
          await read(first);
          return again(first);
        }),
      ),
      () => new Response("{").json(),
      async () => [...(await new Response(new URLSearchParams("a=1&a=b+c")).formData())],
      () => new Response("a=1").formData(),
      () => new Response("x", { status: 204 }),
      () => new Response("", { status: 99 }),
      () => [...Response.redirect("http://a/b", 307).headers],
      () => new Response(new ReadableStream({ pull: () => Promise.reject(new RangeError()) })).text(),
    ),

  requests: () =>
    outcomes(
      async () => {
        const first = new Request("http://A/b c", { method: "post", body: "x", headers: { a: "1" } });
        const second = new Request(first, { method: "PUT" });
        return [first.url, first.method, first.bodyUsed, second.method, [...second.headers], await second.text()];
      },
      () => new Request("http://a", { body: "x" }),
      () => new Request("/relative"),
    ),

  utf8: () =>
    each(times(300, () => times(below(7), () => anyOf([0x41, 0x80, 0xbf, 0xc0, 0xc3, 0xe0, 0xa0, 0xed, 0x9f, 0xef, 0xbb, 0xf0, 0x90, 0xf4]))), (bytes) => {
      const pieces = new TextDecoder();
      const streamed = bytes.map((byte) => pieces.decode(new Uint8Array([byte]), { stream: true })).join("") + pieces.decode();
      return outcomes(() => new TextDecoder().decode(new Uint8Array(bytes)), () => streamed,
        () => new TextDecoder("utf-8", { fatal: true }).decode(new Uint8Array(bytes)));
    }),

  encodings: () => each(["utf-16le", "utf-16be", "iso-8859-15", "windows-1251", "shift_jis", "gbk", "no such"], (label) => {
    const decoder = new TextDecoder(label);
    return [decoder.encoding, decoder.decode(new Uint8Array([0xb0, 0xa4, 0x93]), { stream: true }) + decoder.decode(new Uint8Array([0xfa]))];
  }),

  blobs: () =>
    outcomes(
      () => new Blob(["é", new Uint8Array([1, 65, 2]).subarray(1, 2), new Blob(["bc"]), 7]).slice(2, -1).text(),
      () => [...new Response(new Blob([], { type: "Text/CSV" })).headers],
      async () => (await new Response("a", { headers: { "content-type": "Text/CSV; Charset=UTF-8" } }).blob()).type,
      () => new Response(new Blob(["é€"]).stream().pipeThrough(new TextDecoderStream()).pipeThrough(new TextEncoderStream())).text(),
      () => new Blob("text"),
    ),

  forms: () => each(["order", 'a"b', "é€", "a\nb", "a;b=c", "a\\b"], async (name) => {
    const form = new FormData();
    form.append(name, "one\ntwo");
    form.append("proof", new Blob([new Uint8Array([0, 255, 13, 10, 45, 45])], { type: "image/png" }), name);
    form.append(name, "");
    return fieldsOf(new Request("http://a", { method: "POST", body: form }).clone());
  }),

  multipart: () => {
    const part = (headers, end = "--x--\r\n") => `--x\r\nContent-Disposition: ${headers}\r\n\r\n250\r\n${end}`;
    const bodies = [part('form-data; name="a"'), part('form-data; name="a"; filename=""'), part('form-data; name="a"', "--x--"),
      part('form-data; name="a"', ""), part('form-data; name="a"', "--x\r\n"), part("form-data"), part('inline; name="a"'), ""];
    return each(bodies, (body) => fieldsOf(new Response(body, { headers: { "content-type": 'multipart/form-data; boundary="x"' } })));
  },

  nestedNew() {
    function Amount(cents) {
      return new.target ? { cents } : "called";
    }
    class Factory {
      Amount = Amount;
    }
    return new (new Factory().Amount)(250);
  },

  encoding: () => each(["", "ascii of more than eight", "é€😀", "\ud800x\udc00"], (text) => [...new TextEncoder().encode(text)]),

  base64: () => each(["", "a", "ab", "abc", "\xff\0\xfe1", "€", "YQ==", "YQ", " Y W I=", "YQ=", "Y"], (text) => outcomes(() => btoa(text), () => atob(text))),

  json: () => each(times(3000, () => (below(3) ? randomJson(0) : damaged(`[${randomJson(1)}]`))), (text) => JSON.stringify(JSON.parse(text))),

  stringify() {
    const cycle = {};
    cycle.self = cycle;
    const thinned = { a: 1, b: 2, c: 3 };
    delete thinned.b;
    const long = [1];
    long.length = 2;
    class Money {
      #hidden = 1;
      cents = 5;
      toJSON() {
        return `$${this.cents}`;
      }
    }
    const values = [cycle, thinned, long, [, 1], [undefined, () => 1], { a: undefined, [Symbol("s")]: 1, f() {} }, { b: 1, 4294967294: 2, 1: 3 },
      { get computed() { return 1; } }, Object.defineProperty({}, "hidden", { value: 1 }), [new Money(), new Date(0), new Map(), Object(1)],
      new (class { #hidden = 1; shown = 2; })(), Object.create({ inherited: 1 }), { 'é"\n': "\x7f\xe9\ud800\0" }, [NaN, -0, 1e21, 0.1], 1n, undefined, "", new Proxy({ a: 1 }, {})];
    return outcomes(...values.map((value) => () => JSON.stringify(value) ?? "nothing"));
  },

  async promises() {
    const seen = [];
    class Counted extends Promise {
      constructor(executor) {
        super(executor);
        seen.push("made");
      }
    }
    const chains = [Promise.resolve(1), Promise.resolve({ then: (resolve) => resolve(2) }), (async () => Promise.resolve(3))(), Counted.resolve(4), Promise.reject(5)];
    await Promise.all(chains.map((chain) => chain.then((n) => seen.push(n), (n) => seen.push(-n)).finally(() => seen.push("finally"))));
    return seen;
  },

  functions() {
    const object = { arrow: (a, b) => a + b, own: function inner() {}, Class: class {}, method(a) {}, async later() {} };
    const changed = () => {};
    Object.defineProperty(changed, "name", { value: "other" });
    const inheritor = Object.create({ get self() { return this; } });
    return [[...Object.values(object), changed, () => {}].map((f) => [f.name, f.length]), inheritor.self === inheritor, [7].length, "ab"[1]];
  },

  deepJson: () => JSON.stringify(JSON.parse(`${"[".repeat(100)}1${"]".repeat(100)}`)),

  numbers: () =>
    each([0.5, 1.5, 2.5, -2.5, 9.5, 0.125, -0.375, 1.005, 1.45, 99.995, 1234.5, 0.1 + 0.2, 1e21, -(2 ** 31), 2 ** 31 - 1, 2 ** 53], (number) => {
      let [up, down] = [number, number];
      return [`${number}`, number.toFixed(0), number.toFixed(2), number.toPrecision(1), number.toPrecision(4), up++, up, down--, down];
    }),

  digests: () =>
    each(["SHA-1", "sha-256", "MD5"].flatMap((hash) => [0, 1, 55, 56, 63, 64, 65, 119, 120, 1000].map((size) => [hash, size])), async ([hash, size]) => {
      const { subtle } = crypto;
      const [data, secret] = [size, size + 1].map((length) => Uint8Array.from({ length }, (_, at) => at * 7));
      const digest = await subtle.digest(hash, data);
      const key = await subtle.importKey("raw", secret, { name: "HMAC", hash }, false, ["sign", "verify"]);
      const signature = new Uint8Array(await subtle.sign("HMAC", key, data));
      const claims = [signature, signature.subarray(0, 8), signature.map((byte, at) => byte ^ (at === 19)), new Uint8Array(0)];
      return [[...new Uint8Array(digest)], [...signature], await Promise.all(claims.map((claim) => subtle.verify("HMAC", key, claim, data)))];
    }),

  bigIntegers: () => [`${2n ** 100n / 7n}`, `${BigInt.asIntN(64, 2n ** 63n)}`],

  // Objects that share the steps between their shapes must stay apart.
  shapes() {
    const objects = times(400, () => ({}));
    for (let step = 0; step < 8000; step++) {
      const [object, name] = [anyOf(objects), `p${below(step % 2 ? 5 : 90)}`];
      const action = below(40);
      if (action === 0) delete object[name];
      else if (action === 1) Object.defineProperty(object, name, { enumerable: false, configurable: true, writable: true });
      else if (action === 2) Object.setPrototypeOf(object, { inherited: step });
      else object[name] = step;
    }
    return objects.map((object) => [JSON.stringify(object), object.inherited ?? null]);
  },

  // Cycles that an older object still refers to must survive.
  async cycles() {
    const kept = times(20, () => ({ number: -1 }));
    const notes = new WeakMap();
    for (let round = 0; round < 300; round++) {
      const node = { number: round, other: anyOf(kept), list: [round] };
      node.self = () => node;
      notes.set(node, { node });
      if (below(2)) kept[below(kept.length)] = node;
      if (below(2)) anyOf(kept).other = node;
      await sleep(0);
    }
    return kept.map((node) => [node.self?.().list, node.other?.other?.number, notes.get(node)?.node.number]);
  },

  async order() {
    const seen = [];
    for (const delay of [90, 30, 60, 30]) setTimeout((index) => seen.push([delay, index]), delay, seen.push("set"));
    clearTimeout(setTimeout(() => seen.push("cleared"), 45));
    setTimeout(() => queueMicrotask(() => seen.push("its microtask")), 60);
    setTimeout(() => seen.push("the next timer"), 60);
    queueMicrotask(() => seen.push("microtask"));
    await sleep(120);
    await new Promise((resolve) => {
      const interval = setInterval(() => seen.push("tick") > 14 && resolve(clearInterval(interval)), 1);
    });
    await sleep(10);
    return seen;
  },

  signalsOfRequests() {
    const first = new Request("http://a", { signal: AbortSignal.abort() });
    const copies = [undefined, {}, { signal: undefined }, { signal: null }].map((init) => new Request(first, init));
    return [first, ...copies, new Request(copies.at(-1)), copies.at(-1).clone()].map(({ signal }) => signal.aborted);
  },

  async signals() {
    const controller = new AbortController();
    const any = AbortSignal.any([controller.signal]);
    const heard = [];
    any.addEventListener("abort", (event) => heard.push(event.type));
    controller.abort();
    controller.abort("again");
    const timeout = AbortSignal.timeout(1);
    await sleep(30);
    return [heard, any.reason.name, timeout.reason.name];
  },

  // Here a long timeout has a timer only once something listens.
  async longTimeouts() {
    const [heard, handled, joined, unwatched, late] = Array.from({ length: 5 }, () => AbortSignal.timeout(1000));
    const before = [unwatched.aborted, unwatched.reason];
    const any = AbortSignal.any([joined]);
    const names = await Promise.all([
      new Promise((resolve) => heard.addEventListener("abort", () => resolve(heard.reason.name))),
      new Promise((resolve) => { handled.onabort = () => resolve(handled.reason.name); }),
      new Promise((resolve) => any.addEventListener("abort", () => resolve(any.reason.name))),
      sleep(1050),
    ]);
    late.addEventListener("abort", () => names.push("too late"));
    await sleep(10);
    return [before, names, unwatched.aborted, unwatched.reason.name, unwatched.reason === unwatched.reason, late.aborted];
  },

  joinedSignals() {
    const [first, second] = [new AbortController(), new AbortController()];
    const inner = AbortSignal.any([first.signal, second.signal]);
    const outer = AbortSignal.any([inner, inner]);
    const heard = [];
    for (const [name, signal] of Object.entries({ inner, outer })) signal.onabort = () => heard.push(name + signal.reason);
    first.abort(1);
    const late = AbortSignal.any([second.signal, first.signal]);
    second.abort(2);
    return [heard.sort(), inner.reason, outer.reason, late.reason, AbortSignal.any([]).aborted];
  },

  structuredClone() {
    const bytes = new Uint8Array([1, 2, 3, 4]);
    const original = {
      list: [1, , -0, 2n], date: new Date(5), pattern: /a/gi, map: new Map(), set: new Set([bytes]), boxed: Object("ab"),
      bytes, tail: bytes.subarray(2), view: new DataView(bytes.buffer, 1, 2), error: new RangeError("far"), [Symbol()]: 1,
      own: JSON.parse('{"__proto__":{"a":1}}'), instance: new (class { field = 1; method() {} })(), get got() { return 7; },
    };
    original.map.set(original, original.list);
    const copy = structuredClone(original);
    bytes[2] = 9;
    return outcomes(
      () => [Reflect.ownKeys(copy), Object.keys(copy.list), copy.list.map(String), +copy.date, `${copy.pattern}`, typeof copy.boxed],
      () => [copy.map.get(copy) === copy.list, copy.list === original.list, copy.set.has(copy.bytes), copy.tail.buffer === copy.bytes.buffer],
      () => [[...copy.tail], copy.view.byteLength, copy.view.getUint8(1), copy.error instanceof RangeError, copy.error.message],
      () => [copy.own, copy.own.a, copy.instance, "method" in copy.instance, Object.getOwnPropertyDescriptor(copy, "got").value],
      ...[null, "text", { f() {} }, Symbol(), new WeakMap(), Promise.resolve()].map((value) => () => structuredClone(value)),
    );
  },

  // Only its closures refer to an async function whose timer has been cleared.
  async abandonedFunctions() {
    const readers = [];
    async function hold(payment) {
      let timer;
      const expiry = new Promise((resolve) => (timer = setTimeout(resolve, 1e6)));
      readers.push(() => payment);
      clearTimeout(timer);
      await expiry;
    }
    for (let id = 0; id < 20; id++) {
      hold({ id, card: `card-${id}` });
      await sleep(0);
      times(2000, () => ({})).forEach((node) => (node.self = node));
    }
    return readers.map((read) => read());
  },

  // Each key is last referred to by a cycle that is younger than itself.
  async weakKeys() {
    const arrivals = new WeakMap();
    const found = [];
    for (let id = 0; id < 200; id++) {
      const request = { id };
      arrivals.set(request, id);
      await sleep(0);
      const receipt = { request };
      receipt.self = receipt;
      found.push(arrivals.get(request));
    }
    return found;
  },

  continuedLoops() {
    const payees = [];
    for (let at = 0; at < 4; at++) {
      payees.push(() => at);
      if (at % 2 === 0) continue;
    }
    return payees.map((payee) => payee());
  },

  numbersAsKeys: () => [3.5 * 2, Number(7n), 1e12 % 1000 + 7, Math.sqrt(49)].map((seven) => [new Set(times(100, (n) => n)).has(seven), new Map([...times(100, (n) => [-n, 0]), [seven, 1]]).get(7)]),

  radixes: () => [2 ** 53, 2 ** 64, -(2 ** 60), 255.5, 0.25].map((number) => [2, 8, 16, 32].map((radix) => number.toString(radix))),

  impossibleDays: () => ["12/32/2027", "12/32/27", "12/00/2027", "12-32-2027", "Dec 32 2027", "32 Dec 2027", "Jan 7 2027 +0100", "12/31/2027", "12/31/99"].map((text) => isNaN(Date.parse(text))),
  zonesAndFractions: () => ["2027-01-07 10:00Z", "2027-01-07 10:00+01:00", "2027-01-07 10:00-0500", "2027-01-07 10:00-", "2027-01-07T10:00:00.1234567891Z", "2027-01-07 10:00:00.123456789123Z"].map(Date.parse),
  impossibleDates: () => ["2024-13-45", "2024-00-10", "2024-01-00", "2024-1-45", "2024-01-32", "Jan 5 99 GMT", "5 Jan 2024 10:00 GMT", "2024-01-01T25:00:00Z", "2024-01-01T10:61:00Z", "2024-02-29"].map((text) => `${Date.parse(text)}`),

  optionalCalls() {
    const account = { balance: 5, read() { return this?.balance; } };
    return outcomes(() => (account?.read)?.(), () => (account?.read)(), () => account.none?.() ?? null);
  },

  returnInADestructuring() {
    const closed = [];
    const items = { [Symbol.iterator]: () => ({ next: () => ({}), return: () => (closed.push("closed"), {}) }) };
    const takers = [
      function* () { const [first = yield 1] = items; },
      function* () { const [first = 1 + (yield 1)] = items; },
      function* () { const [{ first = yield 1 }] = [{}]; },
      function* () { for (const item of items) { const { first = yield 1 } = {}; } },
      function* () { try { const [first, second] = [yield 1, yield 2]; } finally { closed.push("finally"); } },
      function* () { [{}[yield 1]] = items; },
    ];
    return outcomes(...takers.map((take) => take()).map((taking) => () => [taking.next(), taking.return(2), closed.length]));
  },

  patterns: () => [/^[A-Z]{3}$/iu.test("EUR"), /[^A-Z]/iu.test("EUR"), "DE89 3704".replace(/[^A-Z0-9]/giu, ""), [.../x(a*)?/.exec("x")]],

  dates: () => ["2026-12-31T23:59:59.999999Z", "Wed, 06 Jan 2027 05:15:30 EST", "2024-02-29 23:59:59Z", "2024-02-29 10:20:30-05:00", "2024-02-29 10:20:30.5-0500", "2024-02-29 10:20:30-05"].map((text) => new Date(text).toISOString()),

  shortestNumbers: () => [0.0000363297885749489, ...times(2000, () => below(1 << 24) / (1 + below(1 << 24)) / 10 ** below(8))].map(String),

  async cancellations() {
    const seen = [];
    clearTimeout(`${+setTimeout(() => seen.push("timer"), 1)}`);
    const [controller, target] = [new AbortController(), new EventTarget()];
    const listen = (name) => target.addEventListener("x", () => seen.push(name), { signal: controller.signal });
    listen("before");
    target.dispatchEvent(new Event("x"));
    controller.abort();
    listen("after");
    target.dispatchEvent(new Event("x"));
    const stream = new ReadableStream({ pull: (source) => source.enqueue(1), cancel: () => seen.push("cancelled") });
    for await (const _ of stream) break;
    await sleep(30);
    return [seen, stream.locked];
  },

  powersOfTwo: () => times(2098, (at) => `${Number(`${2n ** BigInt(Math.max(at - 1074, 0)) * 5n ** BigInt(Math.max(1074 - at, 0))}e${Math.min(at - 1074, 0)}`)}`),

  unsignedIntegers: () => [0, 8, 31, 32, 35, 64, 96].map((bits) => [-1n, -813876383n, 2n ** 32n - 1n, 2n ** 64n - 1n, -(2n ** 70n)].map((n) => `${BigInt.asUintN(bits, n)}`)),

  async loopsThatAreLeft() {
    const seen = [];
    async function* rows() {
      try {
        yield* [1, 2];
      } finally {
        await sleep(0);
        seen.push("closed");
      }
    }
    const leavers = [
      async () => { for await (const _ of rows()) break; },
      async () => { for await (const _ of rows()) return; },
      async () => { for await (const _ of rows()) throw new Error(); },
      async () => { outer: for (const _ of [1]) for await (const _ of rows()) continue outer; },
    ];
    for (const leave of leavers) seen.push(await outcomeOf(leave) ?? "left");
    return seen;
  },

  operators() {
    const functions = OPERATORS.map((operator) => [operator, new Function("left", "right", `return left ${operator} right`)]);
    return outcomes(...times(6000, () => {
      const [[operator, apply], left, right] = [anyOf(functions), anyValue(), anyValue()];
      return () => exactly([left, operator, right, apply(left, right)]);
    }));
  },

  spreadTexts: () => ["ab", 5, null].map((value) => ({ ...value })),

  // Only a closure leads to each payment, and only the payment to the promise that its function awaits.
  async waitingFunctions() {
    const [waiting, paid] = [[], []];
    async function authorize(cents) {
      const payment = { cents };
      const approval = new Promise((resolve) => (payment.approve = resolve));
      waiting.push(() => payment);
      await approval;
      paid.push(payment.cents);
    }
    function* suspended(cents) {
      const payment = { cents, approve: () => paid.push(payment.run.next().value) };
      waiting.push(() => payment);
      payment.run = yield;
      yield;
      yield payment.cents;
    }
    times(3, (at) => {
      authorize(100 + at);
      const run = suspended(200 + at);
      run.next();
      run.next(run);
    });
    times(50000, (at) => ({ cents: -1, note: [at] }));
    for (const find of waiting) find().approve();
    await sleep(0);
    return paid;
  },

  closuresAfterAThrow() {
    const refunds = [];
    for (const order of [1, 2, 3]) {
      try {
        const account = `account-${order}`;
        refunds.push(() => account);
        for (const part of [order * 10]) {
          refunds.push(() => part);
          if (order === 1) throw new Error("declined");
        }
      } catch {}
    }
    return outcomes(...refunds);
  },

  pushAfterHoles() {
    const [made, emptied] = [new Array(4), [10, 20, 30, 40]];
    emptied.length = 0;
    emptied.length = 3;
    return [made, emptied].map((row) => [row.push("total"), Object.keys(row)]);
  },

  sharedGenerators() {
    async function* orders() { for (let id = 1; id <= 6; id++) yield await id; }
    const [first, second] = [orders(), orders()];
    const requests = [...times(10, () => first.next()), second.next(), second.return(7), second.return(8), second.next()];
    return Promise.race([Promise.all(requests), sleep(1000).then(() => "still waiting")]);
  },

  namesOfClasses() {
    class Declined extends Error { static of = (message) => new Declined(message); }
    return [Declined.of("no").constructor.name, class Response {}.name];
  },

  hiddenStacks: () => outcomeOf(() => typeof Object.assign(new Error("declined"), { stack: undefined }).stack),

  overdrafts: () => [-5000n < -100.5, -50n < -100.5, -50n < -3e9, -9000000000n < -3e9],

  arrayMethods: () => callsOf(() => times(below(6), () => below(4)), ["at", "concat", "copyWithin", "fill", "includes", "indexOf", "join", "lastIndexOf", "slice", "splice"]),

  stringMethods: () => callsOf(anyText, ["at", "codePointAt", "endsWith", "includes", "indexOf", "lastIndexOf", "replace", "replaceAll", "slice", "split", "substring"]),

  longTexts() {
    const lines = times(200, (at) => `line ${at}: ${"x".repeat(100)}\n`);
    let built = "";
    for (const line of lines) built += line;
    const flat = lines.join("");
    return [built == flat, built != flat, built === flat, new Set([flat]).has(built), JSON.stringify([1], null, built)];
  },

  async loopsThatRunAgain() {
    const seen = [];
    const failing = { [Symbol.asyncIterator]: () => ({ next: () => Promise.reject("unreadable"), return: () => seen.push("closed") }) };
    for (const batch of [[-1], [1], [0], failing, [2]]) {
      try {
        for await (const amount of batch) {
          if (amount < 0) throw "negative";
          if (amount === 0) break;
        }
        seen.push("paid");
      } catch (error) {
        seen.push(error);
      }
    }
    return seen;
  },

  // What is given to `eval` does not pass through esbuild, which writes such loops out.
  async loopsInEval() {
    const [AsyncFunction, AsyncGenerator] = [async () => {}, async function* () {}].map((f) => f.constructor);
    const [seen, step] = [[], async (what) => { await sleep(0); seen.push(what); }];
    const rowsWith = (name, changes) => ({ [Symbol.asyncIterator]() {
      let count = 0;
      return { next: async () => ({ value: count, done: count++ === 2 }), return: async () => (await step(`${name} closed`), {}), ...changes };
    } });
    const sources = [
      (name) => rowsWith(name), (name) => rowsWith(name, { return: undefined }), (name) => rowsWith(name, { return: async () => 1 }),
      (name) => rowsWith(name, { return: () => Promise.reject(new RangeError()) }), (name) => rowsWith(name, { return: 1 }),
      (name) => rowsWith(name, { next: () => Promise.reject(new URIError()) }), (name) => rowsWith(name, { next: async () => 1 }),
      async function* (name) { try { yield 0; yield 1; } finally { await step(`${name} ended`); } },
      function* (name) { try { yield 0; yield Promise.resolve(1); } finally { seen.push(`${name} ended`); } },
    ];
    const bodies = ["", "break", "continue", "continue outer", "break outer", "return row", "throw new EvalError()",
      "try { break } finally { await step('finally') }", "try { return 7 } finally { continue }", "try { throw 1 } catch { if (row) return 8 }",
      "for (const _ of [1]) return 9", "switch (row) { case 1: return 10 }", "for await (const [_] of rows('inner'));",
      "for await (const _ of rows('inner')) continue outer", "for await (const _ of rows('inner')) return 11", "YIELD row"];
    for (const rows of sources) {
      for (const body of bodies) {
        const code = `outer: for (const _ of [1, 2]) { for await (const row of rows("loop")) { seen.push(row); ${body} } seen.push("after") }`;
        const [plain, generator] = [[AsyncFunction, ""], [AsyncGenerator, "yield"]].map(([Kind, word]) => new Kind("rows", "seen", "step", code.replace("YIELD", word)));
        const leave = async (iterator) => [await iterator.next(), await iterator.return(12)];
        seen.push(body, await outcomeOf(() => plain(rows, seen, step)) ?? "left", await outcomeOf(() => leave(generator(rows, seen, step))));
      }
    }
    return seen;
  },

  async malformedIterators() {
    const rowsWith = (changes) => ({ [Symbol.asyncIterator]: () => ({ next: async () => ({ value: 1 }), ...changes }) });
    const flaws = [{ next: async () => 1 }, { next: async () => "row" }, { next: () => null }, { next: 1 }, { return: async () => 1 },
      { return: async () => {} }, { return: 0 }, { return: null }];
    return Promise.all(flaws.map((flaw) => outcomeOf(async () => {
      for await (const row of rowsWith(flaw)) return [row];
      return "empty";
    })));
  },

  async yieldsInHeads() {
    const [Generator, AsyncGenerator] = [function* () {}, async function* () {}].map((f) => f.constructor);
    const seen = [];
    const rows = { a: 1,
      [Symbol.iterator]: () => ({ next: () => ({ value: [] }), return: () => (seen.push("closed"), {}) }),
      [Symbol.asyncIterator]: () => ({ next: async () => ({ value: [] }), return: async () => (await sleep(0), seen.push("awaited"), {}) }) };
    const targets = ["const { b = yield 1 }", "let [, b = yield 2]", "({})[yield 3]", "of[yield 4]", "of.in[yield 5].of", "[, of.b = yield 6]", "of.b"];
    for (const [Kind, word, keyword] of [[Generator, "", "of"], [Generator, "", "in"], [AsyncGenerator, "", "of"], [AsyncGenerator, "await", "of"]]) {
      for (const target of targets) {
        for (const [source, way] of [["rows", "return"], ["rows", "throw"], ["rows", "next"], ["(yield 7, rows)", "return"]]) {
          const code = `try { for ${word} (${target} ${keyword} ${source}) break } finally { seen.push("left") }`;
          const work = new Kind("rows", "seen", "of", code)(rows, seen, { in: [{}] });
          seen.push(code, way, await work.next(), await outcomeOf(() => work[way](way === "throw" ? new URIError() : 0)));
        }
      }
    }
    return seen;
  },

  sparseArraysThatShrink: () => times(12, (round) => {
    const deposits = [];
    for (let account = 0; account < 5 * round; account++) deposits[1000 + below(100)] = account;
    deposits.note = "kept";
    deposits.length = anyOf([0, 0, 1, 1020]);
    return Object.entries(deposits);
  }),

  vetoes: () => [true, false].map((cancelable) => {
    const [target, event, seen] = [new EventTarget(), new Event("pay", { cancelable }), []];
    target.addEventListener("pay", (each) => (each.preventDefault(), each.stopPropagation(), seen.push(each.currentTarget === target)));
    target.addEventListener("pay", (each) => (each.stopImmediatePropagation(), seen.push(each.defaultPrevented)));
    target.addEventListener("pay", () => seen.push("too late"));
    return [target.dispatchEvent(event), event.cancelable, seen];
  }),

  optionsThatAreNoObject: () => each([402, "402", true, null, { status: 402 }], (init) => [new Response("", init).status, Response.json(1, init ?? {}).status]),

  bodiesInParts() {
    async function* rows(last) { yield new TextEncoder().encode("pay 1;"); await sleep(1); yield last(); }
    const text = (body) => new Response(body).text();
    async function* inOneBuffer(buffer) { for (const row of ["ann 100;", "bob 250;"]) yield buffer.subarray(0, new TextEncoder().encodeInto(row, buffer).written); }
    let left = 2;
    // It goes on after it has closed, as one that lacks an `else` does.
    const careless = { async pull(source) { await sleep(1); if (!left--) source.close(); source.enqueue(new Uint8Array([33])); } };
    return outcomes(() => text(rows(() => "pay é;")), () => text(rows(() => JSON.parse("down"))), () => text(new ReadableStream(careless)),
      () => new Response(rows(() => "again")).clone().text(), () => text({ toString: () => "plain" }), () => text(inOneBuffer(new Uint8Array(16))));
  },

  async aLoopThatIsToldNotToCancel() {
    let count = 0;
    const stream = new ReadableStream({ pull: (source) => (count < 4 ? source.enqueue(count++) : source.close()) });
    const seen = [];
    for await (const _ of stream.values({ preventCancel: true })) break;
    for await (const _ of stream[Symbol.asyncIterator]({ preventCancel: true })) break;
    for await (const row of stream) seen.push(row);
    return seen;
  },

  async teedStreams() {
    const seen = [];
    const counting = () => {
      let count = 0;
      return new ReadableStream({ pull: (controller) => controller.enqueue(count++), cancel: (reasons) => void seen.push(reasons) });
    };
    const [left, right] = counting().tee().map((branch) => branch.getReader());
    seen.push(await left.read(), await left.read(), await right.read(), left.closed === left.closed);
    const cancelled = left.cancel("left");
    seen.push(await right.read(), await right.read(), await left.read());
    await Promise.all([cancelled, right.cancel("right"), left.closed]);
    left.releaseLock();
    seen.push(await outcomeOf(() => left.closed));

    let source;
    const [first, second] = new ReadableStream({ start: (controller) => void (source = controller) }).tee().map((branch) => branch.getReader());
    source.enqueue("row");
    seen.push(await first.read());
    source.error(new URIError());
    await sleep(0);
    return [seen, await outcomes(() => first.read(), () => second.read(), () => second.closed)];
  },

  // Only outside strict mode are they tied to the parameters.
  argumentsOfGenerators: () => new Function(`
    function* tied(a, b) { yield arguments.length; a = 5; yield [...arguments]; arguments[0] = 6; arguments[1] = 7; yield [a, b]; }
    function* leak(order) { order.work = yield arguments; yield; }
    const kept = [];
    for (let id = 0; id < 50; id++) {
      const work = leak({ id, lines: [id] });
      kept.push(work.next().value);
      work.next(work);
      if (id % 2) kept[id][1000] = "no plain array";
    }
    // Only the collector frees these, and without it they would not fit.
    for (let turn = 0; turn < 400; turn++) { const junk = { bytes: new ArrayBuffer(1 << 16) }; junk.self = junk; }
    return [[...tied()], [...tied(1)], [...tied(1, 2, 3)], kept.map(([order]) => [order.id, order.lines])];`)(),

  lastMatch() {
    const names = ["$1", "$2", "$3", "$9", "input", "$_", "lastMatch", "$&", "lastParen", "$+", "leftContext", "$`", "rightContext", "$'"];
    return [
      () => /(y+)-(x)?(é)/.test("a yyyy-é€ b"), () => /(no)/.test("match"), () => "1a2b".replace(/(\d)/g, ""), () => "k=v".match(/(\w)=(\w)/),
      () => "a, b; c".split(/([,;]) /), () => "ab".replace(/(.)/g, "$1$1"), () => /(1)(2)(3)(4)(5)(6)(7)(8)(9)(0)/.exec("1234567890"), () => "abc".search(/b/),
    ].map((match) => [match(), names.map((name) => RegExp[name])]);
  },

  encodeInto: () => each(["", "abc", "aé€😀z", "\ud800a", "😀😀"], (text) => times(12, (size) => {
    const bytes = new Uint8Array(size + 1).fill(1);
    return [new TextEncoder().encodeInto(text, bytes.subarray(1)), [...bytes]];
  })),

  spentBodies() {
    const posted = (body = "card=4242") => new Request("http://shop/", { method: "POST", body });
    const count = async (stream) => { let size = 0; for await (const chunk of stream) size += chunk.length; return size; };
    const masked = (mask, body) => async () => { const request = posted(body); await mask(request); return request.text(); };
    const maskChunks = async (stream) => { for await (const chunk of stream) chunk.fill(42, 5); };
    const bytes = new TextEncoder().encode("card=4242");
    return outcomes(
      async () => { const request = posted(); await request.text(); return count(request.body); },
      async () => { const request = posted(); await request.text(); return request.body.tee().length; },
      async () => { const request = posted(), { body } = request; await request.text(); return count(body); },
      async () => { const { body } = posted(); await count(body.tee()[0]); return count(body); },
      async () => { const [first, second] = posted().body.tee(); await maskChunks(first); return new Response(second).text(); },
      masked((request) => request.body && maskChunks(request.clone().body)),
      masked((request) => maskChunks(request.clone().body), bytes),
      masked(async (request) => (await request.clone().bytes?.() ?? []).fill(42), bytes),
      masked(async (request) => new Uint8Array(await request.clone().arrayBuffer()).fill(42), bytes),
    );
  },

  // Packages tell kinds apart by these.
  async kindsOfObjects() {
    const key = await crypto.subtle.importKey("raw", new Uint8Array(8), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
    return [
      new URL("http://a"), new URLSearchParams(), new Headers(), new Request("http://a"), new Response(), new Response("a").body,
      new AbortController(), AbortSignal.abort(), new EventTarget(), new Event("a"), new DOMException(), new TextEncoder(),
      new TextDecoder(), key, crypto, crypto.subtle, new (class extends URL {})("http://a"),
    ].map((object) => Object.prototype.toString.call(object));
  },

  failingStreams() {
    const fail = () => { throw new RangeError(); };
    const rows = (source) => ["a", "b", "c"].forEach((text) => source.enqueue(new TextEncoder().encode(text)));
    const closed = (source) => (rows(source), source.close());
    const text = (source) => new Response(new ReadableStream(source)).text();
    const later = async (source) => { const stream = new ReadableStream(source); await sleep(1); return new Response(stream).text(); };
    const reading = (source, use) => () => { const stream = new ReadableStream(source); return use(stream.getReader(), stream); };
    return outcomes(
      () => text({ async pull(source) { closed(source); fail(); } }),
      () => text({ async start(source) { await sleep(1); closed(source); fail(); } }),
      () => text({ async start(source) { await sleep(1); rows(source); closed(source); fail(); } }),
      () => text({ async pull(source) { await sleep(1); rows(source); closed(source); fail(); } }),
      () => text({ async start(source) { for (let page = 0; page < 20; page++) { await sleep(1); rows(source); rows(source); } source.close(); fail(); } }),
      () => text({ pull(source) { closed(source); source.error(new RangeError()); } }),
      () => text({ start(source) { closed(source); source.error(new RangeError()); } }),
      () => text({ start(source) { source.close(); source.error(new RangeError()); } }),
      () => text({ start(source) { source.error(new RangeError()); source.error(new URIError()); } }),
      () => later({ async start(source) { closed(source); fail(); } }),
      reading({ async pull(source) { closed(source); await sleep(0); fail(); } }, async (reader) => { await reader.read(); await sleep(5); return reader.read(); }),
      reading({ start: rows }, (_, stream) => stream.cancel()),
      reading({ start: (source) => source.error(new RangeError()) }, (reader) => reader.cancel()),
      reading({ start: (source) => source.close(), cancel: fail }, async (reader) => `${await reader.cancel()}`),
      reading({ start: rows }, (reader) => (reader.releaseLock(), reader.read())),
      reading({ start: rows }, (reader) => (reader.releaseLock(), reader.cancel())),
      reading({ start: rows }, (reader) => (reader.releaseLock(), reader.closed)),
      reading({ start: rows }, (reader, stream) => (reader.releaseLock(), stream.getReader(), reader.releaseLock(), stream.locked)),
      reading({}, (reader) => { const read = reader.read(); reader.releaseLock(); return read; }),
      reading({ start: () => sleep(1).then(fail) }, (reader) => reader.closed),
      reading({ start: closed }, async (reader) => {
        const seen = [];
        reader.closed.then(() => seen.push("closed"));
        for (let turn = 0; turn < 3; turn++) seen.push(await sleep(0).then(() => turn), (await reader.read(), await sleep(0), "read"));
        return seen;
      }),
      () => new ReadableStream().getReader({ mode: "byob" }),
    );
  },

  datesSetToNoNumber() {
    const setters = Object.getOwnPropertyNames(Date.prototype).filter((name) => name.startsWith("set")).sort();
    const values = [[], [NaN], [undefined], ["30 days"], [-Infinity], [1e20], [1, NaN], [1, undefined], [1, 1, Infinity], [1, 1, 1, NaN]];
    return setters.map((name) => [name, [1e12, NaN].map((time) => values.map((given) => {
      const date = new Date(time);
      return [isNaN(date[name](...given)), isNaN(date)];
    }))]);
  },

  settingTheLastMatch() {
    /(a)/.test("cab");
    [RegExp.input, RegExp.$1] = [7, "other"];
    return [RegExp.input, RegExp.$_, RegExp.$1, RegExp.leftContext, /d/.test("d") && RegExp.input];
  },

  // Most are near the normal form that the runtime cuts up without its parser.
  generatedUrls() {
    const one = (text) => ((all) => all[(state = (state * 48271) % 2147483647) % all.length])(text.split(" "));
    return Array.from({ length: 200 }, () => {
      const text = one("http https https HTTP") + "://" + one("bank bank.example a-1.b 10.0.0.1 10.0.0.01 1.2.3 256.0.0.1 a.1 a.0x Bank bücher.de u:p@a") +
        one("   :80 :443 :8080 :080 :65536 :") + one("/ /v1/pay /a/../b /%2e/ /a%20b /é /a\\b //  /{a}") + one("  ?a=1&b=+ ? ?' ?a[]=é #top");
      if (!URL.canParse(text)) return [text];
      const url = new URL(text);
      const before = [url.href, url.origin, url.host, url.hostname, url.port, url.pathname, url.search, url.hash];
      url.searchParams.set("a", "x y");
      return [text, before, url.href];
    });
  },

  requestsDefaults() {
    const outcomeOf = (make) => {
      try {
        return make();
      } catch (error) {
        return error.name;
      }
    };
    const request = new Request("http://a/", { cache: "no-store" }).clone();
    return [request.cache, request.credentials, request.mode, new Response().type, Response.error().ok, new DOMException("", "AbortError").code,
      ...[() => new Request("http://u:p@a/"), () => new Request("http://a/", { method: "a b" }), () => new Request("http://a/", { redirect: "no" }),
        () => new Headers({ a: "€" }), () => crypto.getRandomValues(new Float32Array(1))].map(outcomeOf)];
  },

  async pipedStreams() {
    const shout = new TransformStream({ transform: (bytes, sink) => sink.enqueue(bytes.map((byte) => byte & ~32)) });
    return new Response(new Response("paid").body.pipeThrough(shout)).text();
  },

  keysAndLengths() {
    let name = "before";
    const [key, target, sealed] = [{ toString: () => name }, {}, Object.seal([])];
    const literal = { [key]: (name = "between") };
    target[key] = name = "after";
    return [literal, target, Reflect.defineProperty(sealed, 4, { value: 1 }), sealed.length, ((...[a]) => a).length];
  },

  // These five are for sdk/js/speedups.mjs and native/url.c.
  nearlyNormalUrls() {
    const hosts = ["a", "a-1.b", "1.a", "a.1", "a..b", "a.", "-", "a.xn--nxasmq6b", "A", "10.0.0.1", "10.0.0.01", "1.2.3", "1.2.3.256", "u@a"];
    const ports = ["", "", "", ":", ":0", ":80", ":443", ":080", ":81", ":65535", ":65536", ":100000"];
    const pieces = [..."//ab1..?=&%:@#'\"<`{\\ \t\0é[]~!", "%2e", "%2F"];
    return each(times(400, () => `${anyOf(["http", "https"])}://${anyOf(hosts)}${anyOf(ports)}/${times(below(5), () => anyOf(pieces)).join("")}`),
      (text) => [...partsOf(new URL(text)), new Request(text).url]);
  },

  nearlyPlainData() {
    const calls = [], ring = {}, gapped = { a: 1, b: 2, c: 3 }, longer = [1];
    ring.own = [ring];
    delete gapped.b;
    longer.length = 3;
    class Money { #cents = 1; unit = "EUR"; cents() { return this.#cents; } }
    const values = [
      { b: 1, 2: 2, 1: 3, 4294967294: 4, "1a": 5 }, gapped, longer, ring, new Money(), Object.create(null), new Date(0), 1n, Object(1), Object("a"),
      { a: undefined, b() {}, c: Symbol(), [Symbol()]: 1 }, { a: undefined }, [undefined, () => {}], [-0, NaN, 1e21, 2 ** 31, -(2 ** 31), 0.1],
      ["", "é", "€", "\ud800", "a\"b", "\\", "\x1f\x7f", "long é text".repeat(20).slice(5)], { "é\n": true, "€": null }, new Uint8Array(1), new Map(),
      { get a() { return calls.push("get"); } }, Object.create({ toJSON: () => calls.push("toJSON") }), Object.defineProperty({}, "a", { value: 1 }),
      Object.assign([1], { toJSON: () => 2 }), new Proxy([1], {}), Object.create(new Proxy({}, { get: (_, name) => void calls.push(name) })),
    ];
    return outcomes(...values.flatMap((value) => [() => JSON.stringify(value), () => JSON.stringify({ first: [1], value })]), () => calls);
  },

  objectsThatShareShapes() {
    const changes = [
      (object) => Reflect.deleteProperty(object, anyOf("abcd")), Object.freeze, Object.preventExtensions, (object) => Reflect.setPrototypeOf(object, { d: 0 }),
      (object) => Reflect.defineProperty(object, anyOf("abcd"), anyOf([{ value: 7 }, { get: () => 8 }, { enumerable: false }])),
      ...times(12, () => (object) => Reflect.set(object, anyOf("abcd"), below(5))),
    ];
    const objects = times(150, () => anyOf([{}, { a: 1 }, JSON.parse('{"a":1,"b":2}')]));
    times(900, () => anyOf(changes)(anyOf(objects)));
    return objects.map((object) => [Object.entries(Object.getOwnPropertyDescriptors(object)), object.d]);
  },

  // Each turn litters enough for a collection of the young, which the old point at and are pointed at by.
  async cyclesOfManyAges() {
    const kept = times(8, () => ({ id: 0 })), notes = new WeakMap(), seen = [];
    for (let id = 1; id <= 400; id++) {
      const node = { id, other: anyOf(kept), ballast: new Uint8Array(8000) };
      node.own = node;
      notes.set(anyOf(kept), node);
      (async (held) => {
        node.read = () => held.id;
        await new Promise((resolve) => (held.resume = resolve));
      })({ id });
      if (below(3) === 0) anyOf(kept).other = node;
      if (below(4) === 0) kept[below(8)] = node;
      if (id % 8 === 0) await sleep(0);
      const old = anyOf(kept);
      seen.push([old.read?.(), old.other?.read?.(), old.other?.other?.id, notes.get(old)?.own.read()]);
    }
    return seen;
  },

  streamsAsBodies: () => each([undefined, "half"], (duplex) => new Request("http://a", { method: "POST", body: new ReadableStream(), duplex }).duplex),

  trustOfEvents() {
    const { get, ...rest } = Object.getOwnPropertyDescriptor(Event.prototype, "isTrusted") ?? {};
    const controller = new AbortController();
    let ofAbort;
    controller.signal.addEventListener("abort", (event) => (ofAbort = event.isTrusted));
    controller.abort();
    return [ofAbort, typeof get, rest, Object.hasOwn(new Event("a"), "isTrusted"), new Event("a").isTrusted];
  },

  namesOfClosures() {
    const internal = () => {};
    function native() {}
    class Transaction { static own = Transaction; }
    return [internal, native, Transaction].map((named) => Object.getOwnPropertyDescriptor(named, "name"));
  },

  // It notes which pairs a sort asks about, since with these comparators the order depends on that.
  sortsWithLooseComparators() {
    const comparators = [(a, b) => (a < b ? -1 : 1), (a, b) => (a > b ? 1 : -1), (a, b) => a > b, (a) => (a % 3 ? 1 : -1),
      (a, b) => (a % 7 ? a - b : NaN), (a, b) => a - b, () => below(3) - 1];
    const shapes = [() => below(9), () => below(1e6), (at) => (at % 90) * 9 + below(40), (at) => (at >> 6) * (below(9) ? 1 : 2)];
    return comparators.flatMap((compare) => [...times(8, () => below(9)), 70, 450].map((size) => {
      const values = times(size, anyOf(shapes));
      let asked = 0;
      const byValue = (a, b) => ((asked = (Math.imul(asked, 31) + a * 1000 + b) | 0), compare(values[a], values[b]));
      const indices = [...values.keys()];
      return [indices.toSorted(byValue).join(), Uint16Array.from(indices.slice(0, 70)).sort(byValue).join(),
        values.slice(0, 70).sort(compare).join(), asked];
    }));
  },

  sortsThatWriteEveryElement() {
    const cut = [2, 1, 3, 4, 5];
    return outcomes(() => Object.freeze([1, 2]).sort(), () => cut.sort((a, b) => ((cut.length = 0), a - b)));
  },

  textOfFunctions() {
    function gross(tax = 0) {
      return 100 + tax;
    }
    class Fee {
      static of(cents) {
        return cents / 50;
      }
    }
    const all = [(cents) => cents / 100, async (cents) => cents + 30, gross, Fee.of, new Function("cents", "return cents;")];
    return [...all.map(String), `${Fee}`.includes(`${Fee.of}`), `${Math.max}`, `${gross.bind(null)}`];
  },

  newerLanguage() {
    class Odd {
      get;
      set = 1;
      #secret = 2;
      static made;
      static { Odd.made = true; }
      static has = (object) => #secret in object;
    }
    return [new Odd(), Odd.made, Odd.has(new Odd()), Odd.has({}), [1, 2].at(-1), "ab".at(0), [1, 2, 3].findLast((n) => n < 3), Object.hasOwn({}, "toString")];
  },
};

export function run(name) {
  state = 1;
  return cases[name]();
}
