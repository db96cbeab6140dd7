#!/usr/bin/env node
// Payments that each wait for one call, on a cluster with default settings. Every reply is checked.
// It needs `make`, and the tests' guests. Clients use HTTP/2, to leave descriptors for the calls.
//
//   benchmarks/partners/run.mjs [--rate 5000] [--seconds 20] [--delay-ms 2000] [--to http|https|guest]
import { execFileSync, fork } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import http2 from "node:http2";
import https from "node:https";
import os from "node:os";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

const build = fileURLToPath(new URL("../../build/", import.meta.url));
const { values: options } = parseArgs({
  options: {
    rate: { type: "string", default: "5000" },
    seconds: { type: "string", default: "20" },
    "delay-ms": { type: "string", default: "2000" },
    to: { type: "string", default: "http" },
    "partner-in": { type: "string" },
  },
});

/** Answers as tests/cluster/guests/trader.c books an order. @param {string} folder */
function bePartner(folder) {
  const booked = new Map();
  /** @type {http.RequestListener} */
  const answer = (request, response) => {
    const order = String(request.url).slice("/book/".length);
    booked.set(order, (booked.get(order) ?? 0) + 1);
    request.resume();
    setTimeout(() => response.end(`${order} ${booked.get(order)} `), Number(options["delay-ms"]));
  };
  const [cert, key] = ["crt", "key"].map((ending) => fs.readFileSync(`${folder}/both.${ending}`));
  const server = options.to === "https" ? https.createServer({ cert, key, ca: cert, requestCert: true }, answer) : http.createServer(answer);
  server.listen(0, "127.0.0.1", 65535, () => process.send?.(Object(server.address()).port));
}

/** An open loop: latency counts from when a request was due. @param {URL} shop @param {string} origin */
async function offer(shop, origin) {
  const rate = Number(options.rate), count = rate * Number(options.seconds);
  const sessions = Array.from({ length: 400 }, () => http2.connect(shop.origin));
  await Promise.all(sessions.map((session) => once(session, "connect")));
  /** @type {Record<string, number>} */
  const outcomes = {};
  /** @type {number[]} */
  const latencies = [];
  const booked = new Uint8Array(65536);
  const began = performance.now();
  for (let sent = 0; latencies.length < count; await sleep(1)) {
    for (; sent < count && sent < (performance.now() - began) * rate / 1000; ++sent) {
      // The guest has room for 65,536 orders, and counts how often each was booked.
      const order = sent % 65536, due = began + sent * 1000 / rate;
      const stream = sessions[sent % sessions.length].request({ ":method": "POST", ":path": `${shop.pathname}/call` });
      let body = "";
      stream.on("data", (piece) => body += piece).on("error", (error) => body = error.message).on("close", () => {
        const outcome = body.startsWith(`${order} ${booked[order] + 1} `) ? "right" : body.replace(/^\d+/, "N").slice(0, 120);
        if (outcome === "right") ++booked[order];
        outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
        latencies.push(performance.now() - due);
      }).end(`${origin}/book/${order}`);
    }
  }
  sessions.forEach((session) => session.close());
  latencies.sort((first, second) => first - second);
  const [p50, p99, most] = [0.5, 0.99, 1].map((share) => Math.round(latencies[Math.ceil(share * count) - 1]));
  process.exitCode = outcomes.right === count ? 0 : 1;
  return { outcomes, latency_ms: { p50, p99, most } };
}

/** @param {string} folder @param {string} node */
function cpuSeconds(folder, node) {
  const { pid } = JSON.parse(fs.readFileSync(`${folder}/run/${node}.json`, "utf8"));
  const fields = fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) / 100;
}

/** @param {string} folder */
async function measure(folder) {
  process.env.TERCET_CLUSTER = `${folder}/cluster.json`;
  const tercet = (/** @type {string[]} */ ...words) => execFileSync(`${build}tercet`, words).toString();
  tercet("up", "--dir", folder, "--detach", "--port=0", "--hosts=6", "--gateways=1");
  execFileSync("openssl", ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "both.key",
    "-out", "both.crt", "-subj", "/CN=both", "-addext", "subjectAltName=IP:127.0.0.1"], { cwd: folder, stdio: "ignore" });
  const partner = fork(fileURLToPath(import.meta.url), [...process.argv.slice(2), `--partner-in=${folder}`]);
  try {
    const [port] = await once(partner, "message");
    const origin = options.to === "guest" ? "http://books.tercet" : `${options.to}://127.0.0.1:${port}`;
    const trader = `${build}tests/cluster/guests/trader.wasm`;
    const files = [`--client-cert=${folder}/both.crt`, `--client-key=${folder}/both.key`, `--call-authority=${folder}/both.crt`];
    if (options.to === "guest") tercet("deploy", "books", trader);
    const shop = JSON.parse(tercet("deploy", "shop", trader, "--json", "--allow-call", origin, ...options.to === "https" ? files : []));
    const result = await offer(new URL(shop.url), origin);
    console.log(JSON.stringify({ ...result, cpu_s: { gateway: cpuSeconds(folder, "g1"), host: cpuSeconds(folder, shop.replicas[0].host) } }));
  } finally {
    partner.kill();
    tercet("down", "--dir", folder);
    fs.rmSync(folder, { recursive: true });
  }
}

if (options["partner-in"]) bePartner(options["partner-in"]);
else await measure(fs.mkdtempSync(`${os.tmpdir()}/tercet-partners-`));
