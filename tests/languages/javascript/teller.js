// The routes of test_tellers.py.
import { transact } from "tercet";

const book = () => transact((tx) => tx.put("booked", `${tx.get("booked") ?? ""}+`));
const isOpen = () => transact((tx) => tx.get("booked"));

async function bookOnceOpen() {
  while (!isOpen()) await new Promise((resolve) => setTimeout(resolve, 20));
  book();
}

export default {
  fetch(request, _, context) {
    if (request.url.endsWith("/book")) book();
    if (request.url.endsWith("/later")) context.waitUntil(bookOnceOpen());
    return new Response(isOpen());
  },
  timer: process.env.ASYNC ? async () => {} : () => {},
};
