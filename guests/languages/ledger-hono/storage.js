// Hands the ledger from one program to the next, through /data, at an upgrade.
import fs from "node:fs";

import { Ledger } from "./ledger.js";

const FOLDER = "/data/ledger";
const ARRAYS = ["balances", "held", "payments"];

export function save(ledger, seq) {
  fs.mkdirSync(FOLDER);
  for (const name of ARRAYS) fs.writeFileSync(`${FOLDER}/${name}`, ledger[name]);
  fs.writeFileSync(`${FOLDER}/counts`, JSON.stringify({ seq, lastPayment: ledger.lastPayment }));
}

// The files are out of date from the next request on, so no later start may find them.
export function load() {
  if (!fs.existsSync(FOLDER)) return null;
  const { seq, ...state } = JSON.parse(fs.readFileSync(`${FOLDER}/counts`, "utf8"));
  for (const name of ARRAYS) state[name] = new Float64Array(fs.readFileSync(`${FOLDER}/${name}`).buffer);
  fs.rmSync(FOLDER, { recursive: true });
  return { ledger: new Ledger(state), seq };
}
