// What templates.py adds to the project in JavaScript. The other languages' files do the same.
import { transact } from "tercet";

import template from "./index.js";

// An exception would only be logged.
const crashInATransaction = () =>
  transact((tx) => {
    tx.put("issued", "0");
    process.exit(1);
  });

const issued = () => transact((tx) => tx.get("issued"));

function runLine(tx, verb, key, argument) {
  if (verb === "get") return [tx.get(key) ?? "none"];
  if (verb === "keys") return [...tx.keys(key, argument)];
  if (verb === "put") tx.put(key, argument);
  if (verb === "delete") tx.delete(key);
  if (verb === "call") fetch(key, { method: "POST" });
  if (verb === "fail") throw new Error("failed");
  return [];
}

const runScript = (script) =>
  transact((tx) => script.split("\n").flatMap((line) => runLine(tx, ...line.split(" "))));

let timer;

const paths = {
  "/crash/now"() {
    runScript("put issued 0");
    process.exit(1);
  },

  "/crash/timer"() {
    timer = setTimeout(crashInATransaction, 30);
    return new Response();
  },

  "/armed": () => Response.json(timer !== undefined),

  async "/crash/between"() {
    for (const before = issued(); issued() === before; ) await new Promise((wake) => setTimeout(wake, 1));
    crashInATransaction();
  },

  async "/script"(request) {
    try {
      return new Response(runScript(await request.text()).map((line) => `${line}\n`).join(""));
    } catch (error) {
      return new Response(error.message, { status: 409 });
    }
  },
};

export default {
  timer(tx, timer) {
    tx.put(`bookings/${timer.name}`, `${tx.get(`bookings/${timer.name}`) ?? ""}1`);
    template.timer(tx, timer);
  },
  fetch: (request, env) => (paths[new URL(request.url).pathname] ?? template.fetch)(request, env),
};
