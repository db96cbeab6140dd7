// The routes of test_scans.py.
import { scan, transact } from "tercet";

let rows = 0;
let pings = 0;

const BIG = "x".repeat(1_000_000);

// Runs `step` in a transaction each millisecond, for as long as the scan lasts. Returns how often.
async function beside(step, scanning) {
  let steps = 0;
  const ticker = setInterval(() => transact((tx) => step(tx, steps++)), 1);
  await scanning.finally(() => clearInterval(ticker));
  return steps;
}

const count = (tx) => tx.put("count", `${Number(tx.get("count") ?? 0) + 1}`);

// Deletes a row, and adds its value to another or to a new one.
function move(tx, step) {
  const [from] = tx.keys("row/", `row/${(step * 7919) % rows}`);
  const to = `row/${(step * 104729) % rows}${step % 2 ? "é" : ""}`, value = tx.get(from);
  tx.delete(from);
  tx.put(to, (tx.get(to) ?? "") + value);
  count(tx);
}

const routes = {
  async audit() {
    let [keys, size, last] = [0, 0, ""];
    const steps = await beside(move, scan("row/", "", (tx, key) => {
      keys += key > last;
      size += tx.get(key).length + (tx.get("count")?.length ?? 0);
      last = key;
    }));
    return `${keys} ${size} ${steps}`;
  },
  async tally() {
    const steps = await beside(count, scan("row/", "", (tx, key) => key !== "row/9999" || count(tx)));
    return `${transact((tx) => tx.get("count"))} ${steps}`;
  },
  async overtaken() {
    const fill = () => [..."abcdefghi"].forEach((key) => transact((tx) => tx.put(key, BIG)));
    fill();
    const scanning = scan("row/", "", () => {});
    fill();
    return scanning.then(() => "0", (error) => `${+(error.code === "OVERTAKEN")}`);
  },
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
