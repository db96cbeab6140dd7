// The routes of test_orphans.py.
import { scan, transact } from "tercet";

const charge = (name) => fetch(process.env.BANK, { method: "POST", body: name });
const write = (key) => transact((tx) => tx.put(key, "new"));

// Work that stems from no transaction settles it.
let nextTick = Promise.withResolvers();
setInterval(() => {
  nextTick.resolve();
  nextTick = Promise.withResolvers();
}, 50);

const WAYS = {
  async signed(name) {
    await crypto.subtle.digest("SHA-256", new TextEncoder().encode(name));
    await charge(name);
  },
  awaiting: (name) => nextTick.promise.then(() => charge(name)),
  timeout: (name) => new Promise((resolve) => setTimeout(() => resolve(charge(name)), 1)),
  nested: (name) => Promise.resolve().then(() => transact(() => [WAYS.signed(name)])[0]),
  stored: (name) => Promise.resolve().then(() => transact((tx) => tx.call("result", process.env.BANK, { body: name }))),
  retry: (name) => Promise.resolve().then(() => transact((tx) => tx.setTimer(`retry ${name}`, 0, name))),
};

const start = (way, name) => WAYS[way](name).catch(({ message }) => message.includes("does not leave") && console.log(`refused ${name};`));

function begin(tx, name) {
  const [, way, ending] = name.split(" ");
  start(way, name);
  tx.put("charging", "");
  if (ending === "aborts") throw new Error("it aborts");
  if (ending === "fails") tx.sendWebhook(process.env.BANK, { signingKey: "whsec_*" });
}

function visit(tx, key) {
  if (key === "row/a") {
    Promise.resolve("row/c").then(write);
    for (const began = performance.now(); performance.now() - began < 1; );
    return;
  }
  start("timeout", key);
  if (key === "row/c") tx.delete(key);
}

// As in the package p-queue, there is no worker: the end of one job starts the next.
const jobs = [];
const runFirstJob = () => jobs[0]().finally(() => jobs.shift() && jobs.length && runFirstJob());
const enqueue = (name) => jobs.push(() => start("signed", name)) === 1 && runFirstJob();

function queueBehindAFailure() {
  try {
    transact(() => {
      enqueue("failed");
      throw new Error("it aborts");
    });
  } catch {
    write("sound");
    enqueue("sound");
  }
}

async function serve(name) {
  if (name === "queue") return queueBehindAFailure();
  if (name === "scan") return ["row/a", "row/b", "row/c"].forEach(write) ?? scan("row/", "", visit);
  if (name.startsWith("timer")) return transact((tx) => tx.setTimer(name, 0));
  try {
    return transact((tx) => begin(tx, name));
  } catch {
    return charge(`after ${name}`);
  }
}

export default {
  fetch: (request) => request.text().then(serve).then(() => new Response()),
  timer(tx, { name, payload, result }) {
    if (payload) charge(payload);
    else if (!result) begin(tx, name);
  },
};
