// Prints the result of every case of standard.js.
import { cases, run } from "./standard.js";

const results = {};
for (const name of Object.keys(cases)) results[name] = await run(name);
console.log(JSON.stringify(results));
