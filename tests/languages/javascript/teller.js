// The routes of test_tellers.py.
import { scan, transact } from "tercet";

const book = () => transact((tx) => tx.put("booked", `${tx.get("booked") ?? ""}+`));
const isOpen = () => transact((tx) => tx.get("booked"));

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
    return new Response(isOpen());
  },
  timer: process.env.ASYNC ? async () => {} : markAllInAPause,
};
