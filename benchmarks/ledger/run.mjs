#!/usr/bin/env node
// One guest takes payments, and reads old ones, until its ledger is larger than memory. Then it
// meets one fault after another, and each payment is read back.
//
// It needs `make configure-tests`, and `cmake --build build --target all annalist_wasm`. The cluster
// is made under TMPDIR, and takes up to eight times --gib there.
import { execFile, execFileSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs, promisify } from "node:util";

import { Load } from "./load.mjs";

const { values: options } = parseArgs({
  options: {
    gib: { type: "string", default: "8" },
    size: { type: "string", default: "500" }, // Of a payment, in bytes.
    rate: { type: "string", default: "5000" },
    reads: { type: "string", default: "1000" },
    skip: { type: "boolean", default: false }, // Between the first minute and the last, fill it in bulk.
    "audit-every": { type: "string", default: "1" }, // Read back one run of payments in so many.
    "random-ids": { type: "boolean", default: false },
    "ordinary-keys": { type: "boolean", default: false }, // With room for a day of them.
    "no-faults": { type: "boolean", default: false },
    neighbour: { type: "string" }, // A folder on another disk, for one host and a neighbour that saturates it.
    period: { type: "string", default: "60" }, // Of each line of figures, in seconds.
  },
});
const build = path.resolve(process.argv[1], "../../../build");
const folder = fs.mkdtempSync(path.join(os.tmpdir(), "tercet-ledger-"));
const busyFolder = options.neighbour && fs.mkdtempSync(path.resolve(options.neighbour, "tercet-ledger-"));
const wasm = `${build}/tests/cluster/guests/annalist.wasm`;
const env = { ...process.env, TERCET_CLUSTER: `${folder}/cluster.json` };

/** @param {string[]} words */
async function tercet(...words) {
  return (await promisify(execFile)(`${build}/tercet`, words, { env })).stdout;
}

const up = () => tercet("up", "--dir", folder, "--detach");
const guest = async () => JSON.parse(await tercet("status", "--json")).guests[0];
const nodes = () => fs.readdirSync(`${folder}/run`).map((file) => path.basename(file, ".json"));
const pidOf = (/** @type {string} */ node) => JSON.parse(fs.readFileSync(`${folder}/run/${node}.json`, "utf8")).pid;

/** @param {string} host */
function pagesOn(host) {
  const name = fs.readdirSync(`${folder}/hosts/${host}`).find((each) => each.startsWith("pages-"));
  return `${folder}/hosts/${host}/${name}`;
}

/** The most that any host's process has had. */
function peakMib() {
  const peaks = nodes()
    .filter((node) => node.startsWith("h") && fs.existsSync(`/proc/${pidOf(node)}`))
    .map((node) => /VmHWM:\s*(\d+)/.exec(fs.readFileSync(`/proc/${pidOf(node)}/status`, "utf8"))?.[1] ?? 0);
  return Math.max(...peaks.map(Number)) >> 10;
}

/**
 * @param {string} what
 * @param {() => Promise<unknown>} act
 * @param {Load} [load]
 */
async function step(what, act, load) {
  const began = performance.now();
  await act();
  const seconds = ((performance.now() - began) / 1000).toFixed(1);
  console.log(`${what}: ${seconds} s, ${peakMib()} MiB${load ? `, ${load.takeFigures()}` : ""}`);
}

/** @param {string} url */
async function ask(url) {
  const headers = { "Idempotency-Key": crypto.randomUUID() };
  for (;;) {
    const reply = await fetch(url, { method: "POST", headers }).catch(() => null);
    const text = await reply?.text();
    if (reply?.status === 200) return Number(text);
    if (reply && ![429, 503, 504].includes(reply.status)) throw new Error(`${url}: ${reply.status} ${text}`);
    await sleep(100);
  }
}

/**
 * @param {string} url
 * @param {number} payments
 */
async function audit(url, payments) {
  if ((await ask(`${url}/fill/0`)) !== payments) throw new Error("a payment was lost or doubled");
  const stride = 2000 * Number(options["audit-every"]);
  let next = 0;
  const check = async () => {
    while (next < payments) await ask(`${url}/audit/${(next += stride) - stride}`);
  };
  await Promise.all([check(), check()]);
}

/** @param {string} lost A host. */
async function awaitFourReplicas(lost) {
  for (; ; await sleep(500)) {
    const now = await guest();
    /** @type {{ host: string, state: string, learner: boolean }[]} */
    const replicas = now.replicas;
    const seats = replicas.filter((each) => each.host !== lost && each.state === "voting" && !each.learner);
    if (seats.length + Number(now.standby_state === "ready") >= 4) return;
  }
}

/** @param {string} host */
async function rotAndAwaitMend(host) {
  const name = pagesOn(host);
  const file = fs.openSync(name, "r+");
  const rot = Buffer.from("this page has rotted");
  // Some may be free slots, which nothing reads.
  const places = Array.from({ length: 200 }, () => 4096 * Math.floor((Math.random() * fs.fstatSync(file).size) / 4096));
  for (const place of places) fs.writeSync(file, rot, 0, rot.length, place);
  const isRotten = (/** @type {number} */ place) => {
    const found = Buffer.alloc(rot.length);
    fs.readSync(file, found, 0, rot.length, place);
    return found.equals(rot);
  };
  while (fs.existsSync(name) && places.filter(isRotten).length > places.length / 3) await sleep(500);
  if (!fs.existsSync(name)) console.log(`${host} met the rot in a read, and was replaced`);
  fs.closeSync(file);
}

/**
 * Gives how full the guest is by then.
 * @param {Load} load
 * @param {number} quota
 */
async function watchMinute(load, quota) {
  await sleep(1000 * Number(options.period));
  const now = await guest();
  const gib = ((now.data_used_percent * quota) / 102_400).toFixed(1);
  console.log(`${gib} GiB: ${peakMib()} MiB, ${load.takeFigures()}, ${now.slips} slips, deadline ${now.deadline_ms}`);
  return now.data_used_percent;
}

/** @param {() => Promise<unknown>} act */
async function besideANeighbour(act) {
  let isOver = false;
  const writers = Array.from({ length: 8 }, async (_, number) => {
    const words = ["if=/dev/zero", `of=${busyFolder}/noise${number}`, "bs=4M", "count=32", "oflag=direct,dsync"];
    while (!isOver) await promisify(execFile)("dd", words);
  });
  await act();
  isOver = true;
  await Promise.all(writers);
}

async function run() {
  if (busyFolder) {
    fs.mkdirSync(`${busyFolder}/h1`, 0o700);
    fs.mkdirSync(`${folder}/hosts`);
    fs.symlinkSync(`${busyFolder}/h1`, `${folder}/hosts/h1`);
  }
  await tercet("up", "--dir", folder, "--detach", "--port", "0", "--hosts", "5");
  const quota = Math.max(1025, Math.ceil(Number(options.gib) * 2048));
  const flags = [`--data-mib=${quota}`, `--env=SIZE=${options.size}`];
  if (options["random-ids"]) flags.push("--env=IDS=random");
  if (options["ordinary-keys"]) flags.push("--key-history=432000000");
  if (busyFolder) flags.push("--on=h1,h2,h3");
  const { url } = JSON.parse(await tercet("deploy", "books", wasm, "--json", ...flags));
  await awaitFourReplicas("");
  const startLoad = (/** @type {number} */ first) =>
    new Load(new URL(url), {
      payments: Number(options.rate),
      reads: Number(options.reads),
      ordinaryKeys: Boolean(options["ordinary-keys"]),
      first,
    });
  let load = startLoad(0);
  let percent = await watchMinute(load, quota);
  if (options.skip) {
    await load.stop();
    let count = load.next;
    await step("filled in bulk", async () => {
      while ((await guest()).data_used_percent < 50) {
        for (let round = 0; round < 10; round++) count = await ask(`${url}/fill/4000`);
      }
    });
    await sleep(5000);
    load = startLoad(count);
  }
  while (percent < 50) percent = await watchMinute(load, quota);
  if (busyFolder) {
    console.log("While a neighbour saturates the disk of h1:");
    await besideANeighbour(() => watchMinute(load, quota));
    console.log(`its replicas are then ${JSON.stringify((await guest()).replicas)}`);
  }
  if (options["no-faults"]) return load.stop();

  const victim = (await guest()).replicas[0].host;
  process.kill(pidOf(victim), "SIGKILL");
  await step("a host is killed, until there are four replicas", () => awaitFourReplicas(victim), load);
  await step("an upgrade", () => tercet("upgrade", "books", wasm, "--env=RELEASE=2", "--discard-memory").then(() => sleep(2000)), load);
  await step("rot is mended", async () => rotAndAwaitMend((await guest()).replicas[0].host), load);
  for (const node of nodes().filter((each) => each !== victim)) process.kill(pidOf(node), "SIGKILL");
  await sleep(500);
  await step("every process is killed, until all is answered", () => Promise.all([up(), load.stop()]), load);
  await step("a restore from the archive", () => tercet("restore", "books", "--from-archive", "--replace", "--force"));
  await step(`all ${load.next} payments are read back`, () => audit(url, load.next));
}

process.on("exit", () => {
  execFileSync(`${build}/tercet`, ["down", "--dir", folder]);
  if (busyFolder) fs.rmSync(busyFolder, { recursive: true });
  if (process.exitCode === 0) fs.rmSync(folder, { recursive: true });
  else console.log(`The cluster's logs and data are in ${folder}`);
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
await run();
process.exit(0);
