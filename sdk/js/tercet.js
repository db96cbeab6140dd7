// What a program can import from "tercet".
export { scan } from "./web/scan.js";
export { secret, secretBytes } from "./web/secrets.js";
export { transact } from "./web/store.js";
