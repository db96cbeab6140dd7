// Runs one job of guest.js in Node. It comes on stdin, and the report goes to the file that is named.
import fs from "node:fs";

import { run } from "./guest.js";

for (const event of ["uncaughtException", "unhandledRejection"]) process.on(event, () => {});
globalThis.self = globalThis;
run(JSON.parse(fs.readFileSync(0, "utf8")), (text) => {
  fs.writeFileSync(process.argv[2], text);
  process.exit(0);
});
