// The routes of test_scans.py.
import { scan, transact } from "tercet";

let rows = 0;
let pings = 0;

const routes = {
  fill: () =>
    transact((tx) => {
      for (const end = rows + 500; rows < end; rows++) tx.put(`row/${rows}`, "abc");
      tx.put("total", "none");
    }),
  ping: () => void pings++,
  async scan() {
    const before = pings;
    let size = 0;
    await scan("row/", "", (tx, key) => (size += tx.get(key).length));
    return `${size} ${pings - before}`;
  },
  purge: () =>
    scan("row/", "row/2", (tx, key) => {
      tx.delete(key);
      return key !== "row/4";
    }),
};

export default { fetch: async (request) => new Response(await routes[request.url.split("/").pop()]()) };
