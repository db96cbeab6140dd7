// Does what each path names, for test_javascript.py.
import fs from "node:fs";
import { readFile, writeFile } from "node:fs/promises";

import { jwtVerify, SignJWT } from "jose";
import { transact } from "tercet";

import { callIntl, EVERYDAY } from "./locales.js";
import { run } from "./standard.js";

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const AsyncFunction = (async () => {}).constructor;
const recurse = (depth) => 1 + recurse(depth + 1);

// Busy hosts may slow the guest's clock, so time is given in units of a loop that runs just afterwards.
globalThis.workSince = (start) => {
  const end = performance.now();
  for (let i = 0; i < 1000; i++);
  return (end - start) / (performance.now() - end);
};

function codeOf(action) {
  try {
    return action();
  } catch (error) {
    return error.code ?? error.message;
  }
}

let count = fs.existsSync("/data/count") ? Number(fs.readFileSync("/data/count", "utf8")) : 0;
let ticks = 0;
let saving = "well";

const paths = {
  standard: async (_, query) => Response.json(await run(query.get("case"))),
  intl: (_, query) => Response.json(callIntl(query.get("seed"), query.get("count"))),
  everyday: () => Response.json(EVERYDAY.map((each) => each())),
  evaluate: async (request) => Response.json(await new AsyncFunction(await request.text())()),
  count: () => Response.json(++count),
  env: (_, __, env) => Response.json([env.SETTING, process.env.SETTING]),
  stage: () => Response.json(process.env.NODE_ENV ?? "none"),
  uuid: () => Response.json(crypto.randomUUID()),

  async sign(request) {
    const secret = new Uint8Array(await request.arrayBuffer());
    const token = await new SignJWT({ card: 7 }).setProtectedHeader({ alg: "HS256" }).setExpirationTime("1h").sign(secret);
    return Response.json([token, (await jwtVerify(token, secret)).payload.card]);
  },

  store() {
    const ended = transact((tx) => (tx.put("bytes", new Uint8Array([0, 255, 0]).subarray(1)), tx));
    const misuses = [async (tx) => tx.put("a", "1"), (tx) => tx.put("a", {}), () => ended.put("a", "1"), () => transact(() => {})];
    const said = misuses.map((body) => codeOf(() => transact(body)));
    return Response.json(transact((tx) => [said, [...tx.keys()], [...tx.getBytes("bytes")]]));
  },

  fillStore() {
    for (let key = 0; codeOf(() => transact((tx) => tx.put(`${key}`, new Uint8Array(50_000)))) !== "FULL"; ) key++;
    return new Response();
  },

  async sendAndDelete(_, query) {
    try {
      await fetch(query.get("url"), { method: "POST", headers: { "Tercet-Needs-No-Room": query.has("says") } });
    } catch (error) {
      return Response.json(error.message);
    }
    transact((tx) => tx.delete("0"));
    return Response.json("sent");
  },

  async repeatHeaders(_, query) {
    const url = query.get("url");
    const headers = [["Cookie", "route=2"], ["Accept", "a"], ["cookie", "session=abc"], ["accept", "b"], ["Accept-Encoding", "own"]];
    await fetch(url, { method: "POST", headers });
    transact((tx) => {
      tx.sendWebhook(url, { headers });
      tx.call("call", url, { headers });
    });
    return new Response();
  },

  binaryKeys: () =>
    transact((tx) => {
      for (const id of [1, 200, 201]) tx.put(new Uint8Array([97, 47, id]), "1");
      return Response.json([...tx.keys("a/")].map((key) => (typeof key === "string" ? key : [...key])));
    }),

  // A walk reads ahead, and must still see each write that is made during it.
  walk() {
    const sizeOf = (number) => (number % 50 === 0 ? 3000 : number % 7);
    transact((tx) => {
      for (let number = 100; number < 400; number++) tx.put(`w/${number}`, "v".repeat(sizeOf(number)));
      tx.put("x", "");
    });
    const seen = [];
    const unfinished = transact((tx) => {
      for (const key of tx.keys("w/")) {
        const number = Number(key.slice(2));
        if (number % 40 === 1) tx.delete(`w/${number + 1}`);
        if (number % 40 === 11) tx.put(`w/${number + 2}`, "rewritten");
        if (number % 40 === 21) tx.put(`${key}a`, "rewritten");
        if (number % 40 === 31) tx.put(key, "rewritten");
        seen.push(`${key}=${tx.get(key).length} `);
      }
      const keys = tx.keys();
      keys.next();
      return keys;
    });
    return new Response(seen.join(""), { status: codeOf(() => unfinished.next()) === "The transaction has ended" ? 200 : 500 });
  },

  // Its headers include those that no guest may set.
  echo(request) {
    const response = new Response(request.body, { status: 201, headers: request.headers });
    response.headers.set("Content-Length", "1");
    response.headers.set("X-Seen", `${request.method} ${request.url}`);
    return response;
  },

  async sleep(_, query) {
    const before = performance.now();
    await sleep(query.get("ms"));
    return Response.json(performance.now() - before);
  },

  startTicking: () => Response.json(setInterval(() => ticks++, 1)),
  ticks: () => Response.json(ticks),

  async call(request, query) {
    const signal = query.has("ms") ? AbortSignal.timeout(query.get("ms")) : undefined;
    try {
      return await fetch(query.get("url"), { method: "POST", body: await request.text(), signal });
    } catch (error) {
      return Response.json(error.name, { status: 502 });
    }
  },

  // Calls `url` within `ms`, limited as `how` says, and tells how that ended.
  async limited(_, query) {
    const [how, span, controller] = [query.get("how"), Number(query.get("ms")), new AbortController()];
    let signal = AbortSignal.timeout(span);
    if (how === "any" || how === "cancel") signal = AbortSignal.any([controller.signal, AbortSignal.timeout(1e6), signal]);
    if (how === "cancel") setTimeout(() => controller.abort(), 1);
    for (const began = performance.now(); how === "late" && performance.now() - began < span; );
    try {
      return new Response((await fetch(query.get("url"), { method: "POST", signal })).status);
    } catch (error) {
      return new Response(error === signal.reason ? { TimeoutError: "timed out", AbortError: "cancelled" }[error.name] : "failed");
    }
  },

  address: (request) => new Response(request.url),

  async files() {
    fs.mkdirSync("/data/a/b", { recursive: true });
    fs.writeFileSync("/data/a/b/draft", "é");
    fs.appendFileSync("/data/a/b/draft", new Uint8Array([33]));
    fs.renameSync("/data/a/b/draft", "/data/a/note");
    const seen = [await readFile("/data/a/note", "utf8"), fs.statSync("/data/a/note").size, fs.readdirSync("/data/a")];
    const { mtime, mtimeMs } = fs.statSync("/data/a/note");
    if (!(Math.abs(Date.now() - mtimeMs) < 60_000 && Math.abs(mtime - mtimeMs) <= 1)) throw new Error(`modified at ${mtime}`);
    const errors = [() => fs.readFileSync("/data/no"), () => fs.rmdirSync("/data/a"), () => fs.readFileSync("/data/a"),
      () => fs.writeFileSync("/data/a/large", new Uint8Array(3 << 20))].map(codeOf);
    fs.rmSync("/data/a", { recursive: true });
    return Response.json([seen, errors, fs.existsSync("/data/a")]);
  },

  async upload(request) {
    const seen = [];
    async function* failing() { yield "half"; throw new URIError(); }
    for (const content of [request.body, ["a", new Uint8Array([98])], {}, undefined, Promise.resolve("c"), failing()]) {
      seen.push(await writeFile("/data/upload", content).catch((error) => error.name) ?? await readFile("/data/upload", "utf8"));
    }
    const refusals = [() => fs.appendFileSync("/data/upload", "d", { flag: "ax" }), () => fs.readdirSync("/data", { recursive: true })];
    for (const action of refusals) seen.push(await (async () => action())().catch((error) => error.name));
    fs.appendFileSync("/data/upload", "e", { flag: "a+" });
    return Response.json([...seen, await readFile("/data/upload", "utf8")]);
  },

  stalledBody: (_, query) => fetch(query.get("url"), { method: "POST", body: new ReadableStream(), duplex: "half", signal: AbortSignal.timeout(20) })
    .catch((error) => Response.json(error.name)),

  // Pages that are at hand, from a source that closes before its failure is known.
  async cutStreams() {
    const cut = [];
    for (const [rows, failing, cloned] of [[2, 5], [3, 7], [10, 20], [10, 31], [10, 32], [3, 7, true], [10, 32, true]]) {
      const page = async (number) => (number === failing ? JSON.parse("down") : Array(rows).fill(new Uint8Array(1)));
      const reply = new Response(new ReadableStream({
        async start(source) {
          try {
            for (let number = 0; ; number++) for (const row of await page(number)) source.enqueue(row);
          } finally {
            source.close();
          }
        },
      }));
      await (cloned ? reply.clone() : reply).text().then(() => cut.push([rows, failing]), () => {});
    }
    return Response.json(cut);
  },

  throw: () => JSON.parse("thrown at once"),
  reject: () => sleep(1).then(() => Promise.reject(new Error("rejected later"))),
  nothing() {},
  huge: () => new Response(new Uint8Array(17 << 20)),
  recurse: () => Response.json(recurse(0)),

  stray() {
    Promise.reject(new Error("nobody waits for this"));
    return new Response();
  },

  exhaust() {
    for (const hoard = [count++]; ; ) hoard.push(new Uint8Array(1 << 20));
  },

  // Cycles that die young, and cycles that have outlived an event first.
  async litter(_, query) {
    const cycle = { ballast: new Uint8Array(1 << 20) };
    cycle.self = cycle;
    if (query.has("late")) await sleep(0);
    // This one is left waiting for a promise that only its own closure could resolve.
    (async (ballast, resume) => {
      await new Promise((resolve) => (resume = () => resolve(ballast, resume)));
    })(cycle.ballast);
    return Response.json(cycle.ballast.length);
  },

  saving: (_, query) => Response.json((saving = query.get("how"))),
};

export default {
  fetch(request, env) {
    const url = new URL(request.url);
    return paths[url.pathname.slice(1)](request, url.searchParams, env);
  },

  async save() {
    if (saving !== "well") await sleep(20);
    fs.writeFileSync("/data/count", `${count}`);
    if (saving === "throwing") throw new Error("not now");
  },
};
