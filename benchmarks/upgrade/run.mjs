#!/usr/bin/env node
// Payments that each wait for an issuer, through an upgrade. Then timers that each send a webhook.
// Every reply is checked. MODULE is tests/cluster/guests/notifier.c, in any of its languages.
//
//   benchmarks/upgrade/run.mjs MODULE [--listen] [--rate 1000] [--delay-ms 300]
import { execFile } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import http2 from "node:http2";
import os from "node:os";
import process from "node:process";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";

const { values: options, positionals: [module] } = parseArgs({
  allowPositionals: true,
  options: {
    listen: { type: "boolean" },
    rate: { type: "string", default: "1000" },
    "delay-ms": { type: "string", default: "300" },
  },
});
const rate = Number(options.rate);
const program = fileURLToPath(new URL("../../build/tercet", import.meta.url));
const tercet = async (/** @type {string[]} */ ...words) => (await promisify(execFile)(program, words)).stdout;

/**
 * An open loop: latency counts from when a request was due.
 * @param {URL} url @param {number} count @param {(index: number) => string} bodyOf
 */
async function offer(url, count, bodyOf) {
  const sessions = Array.from({ length: 50 }, () => http2.connect(url.origin));
  await Promise.all(sessions.map((session) => once(session, "connect")));
  const replies = [];
  for (const began = performance.now(); replies.length < count;) {
    /** @type {number} */
    const due = began + replies.length * 1000 / rate;
    if (due > performance.now()) await sleep(due - performance.now());
    /** @type {http2.ClientHttp2Stream} */
    const stream = sessions[replies.length % sessions.length].request({ ":method": "POST", ":path": url.pathname });
    replies.push(text(stream.end(bodyOf(replies.length))).then((body) => ({ body, ms: performance.now() - due })));
  }
  return Promise.all(replies).finally(() => sessions.forEach((session) => session.close()));
}

/** The median, the 99th percentile and the most. @param {{ ms: number }[]} replies */
function latencies(replies) {
  const sorted = replies.map(({ ms }) => Math.round(ms)).sort((first, second) => first - second);
  return [0.5, 0.99, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]);
}

let charged = 0;
const webhooks = new Set();
const partner = http.createServer(async (request, response) => {
  const body = await text(request);
  if (request.url === "/hook") webhooks.add(body);
  else await sleep(Number(options["delay-ms"]), ++charged);
  response.end();
}).listen(0, "127.0.0.1", 65535);
await once(partner, "listening");
const origin = `http://127.0.0.1:${Object(partner.address()).port}`;
const folder = fs.mkdtempSync(`${os.tmpdir()}/tercet-upgrade-`);
process.env.TERCET_CLUSTER = `${folder}/cluster.json`;
await tercet("up", "--dir", folder, "--detach", "--port=0", "--hosts=4", "--gateways=1");
try {
  const { url } = JSON.parse(await tercet("deploy", "shop", module, "--json", "--allow-call", origin, "--env=VERSION=1",
    `--env=HOOKS=${origin}/hook`, "--restart-on-crash", ...options.listen ? ["--listen"] : []));
  const [payments] = await Promise.all([
    offer(new URL(`${url}/charge`), 6 * rate, () => `${origin}/charge`),
    sleep(3000).then(() => tercet("upgrade", "shop", "--env=VERSION=2")),
  ]);
  const right = new Set(payments.flatMap(({ body }) => /^\d+(?= [12]$)/.exec(body) ?? [])).size;
  const timers = await offer(new URL(`${url}/set`), 2 * rate, (index) => `${index} 0`);
  const ended = performance.now();
  while (webhooks.size < timers.length && performance.now() - ended < 10000) await sleep(1);
  process.exitCode = right === payments.length && charged === right && webhooks.size === timers.length ? 0 : 1;
  console.log(JSON.stringify({
    payments: payments.length, right, charged, first_wrong: payments.find(({ body }) => !/^\d/.test(body))?.body,
    ms_before: latencies(payments.slice(2 * rate, 3 * rate)), ms_from_upgrade: latencies(payments.slice(3 * rate)),
    timers: timers.length, webhooks: webhooks.size, ms_to_set: latencies(timers), ms_to_last_webhook: Math.round(performance.now() - ended),
  }));
} finally {
  await tercet("down", "--dir", folder);
  partner.close();
  fs.rmSync(folder, { recursive: true });
}
