import { transact } from "tercet";

import { book, pay } from "./payments.js";

export default {
  // A crash or an upgrade empties the variables. What must last goes in the store.
  fetch(request, env) {
    const payment = /^\/payments\/(.*)/.exec(new URL(request.url).pathname);
    if (payment && request.method === "POST") return pay(payment[1], request, env);
    const number = transact((tx) => {
      const next = Number(tx.get("issued") ?? 0) + 1;
      tx.put("issued", `${next}`);
      return next;
    });
    console.log(`Issued number ${number}`);
    return new Response(`Ticket ${number}\n`);
  },

  timer: book,
};
