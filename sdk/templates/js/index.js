import { transact } from "tercet";

export default {
  // A crash or an upgrade empties the variables. What must last goes in the store.
  fetch(request) {
    const number = transact((tx) => {
      const next = Number(tx.get("issued") ?? 0) + 1;
      tx.put("issued", `${next}`);
      return next;
    });
    console.log(`Issued number ${number}`);
    return new Response(`Ticket ${number}\n`);
  },
};
