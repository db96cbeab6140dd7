// The routes of test_tellers.py.
import { scan, transact } from "tercet";

const book = () => transact((tx) => tx.put("booked", `${tx.get("booked") ?? ""}+`));
const isOpen = () => transact((tx) => tx.get("booked"));

const sleep = (span) => new Promise((resolve) => setTimeout(resolve, span));
let isSaving = false;

if (process.env.TICKS) setInterval(() => isSaving && fetch(process.env.BANK, { method: "POST" }), 50);

async function unmarked(bank) {
  while (isOpen().length < 2) await sleep(20);
  await sleep(1500);
  for (let call = 0; call < process.env.CALLS.length; call++) await fetch(bank, { signal: AbortSignal.timeout(600_000) });
  book();
}

const charge = () => fetch(process.env.BANK, { method: "POST" });

async function payOut() {
  while ((isOpen() ?? "").length < 8) await sleep(1).then(charge).then(book);
}
if (process.env.PAYS_OUT) payOut();

function saveSlowly() {
  isSaving = true;
  return sleep(1000);
}

function onTimer(transaction, { name }, env, context) {
  if (name === "look") return markAllInAPause(transaction);
  context.waitUntil(fetch(env.BANK, { method: "POST" }).then(book));
  if (name === "failing") throw new Error("it fails");
  return undefined;
}

async function bookOnceOpen() {
  while (!isOpen()) await new Promise((resolve) => setTimeout(resolve, 20));
  book();
}

function markAllInAPause(transaction) {
  const before = performance.now();
  transaction.get("row/0");
  if (performance.now() > before) return transaction.setTimer("look", new Date(Date.now() + 50), "");
  Promise.resolve()
    .then(() => scan("row/", "", (tx, key) => void tx.put(key, "x")))
    .then(() => console.log("marked: true"), () => console.log("marked: false"));
}

function markAll() {
  for (let row = 0; row < 1200; row++) transact((tx) => tx.put(`row/${row}`, ""));
  transact(markAllInAPause);
  return new Response();
}

export default {
  fetch(request, env, context) {
    if (request.url.endsWith("/charge")) return fetch(env.BANK, { method: "POST" }).then(() => new Response());
    if (request.url.endsWith("/mark-all")) return markAll();
    if (request.url.endsWith("/book")) book();
    if (request.url.endsWith("/later")) context.waitUntil(bookOnceOpen());
    if (request.url.endsWith("/unmarked")) unmarked(env.BANK);
    if (request.url.endsWith("/pay-out")) payOut();
    if (request.url.includes("/timer/")) transact((tx) => tx.setTimer(request.url.split("/").pop(), 0));
    return new Response(isOpen());
  },
  save: process.env.SAVES_SLOWLY ? saveSlowly : process.env.SAVES && (() => {}),
  timer: process.env.ASYNC ? async () => {} : onTimer,
};
