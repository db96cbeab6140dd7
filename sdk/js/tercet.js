// What a program can import from "tercet".
export { secret, secretBytes } from "./web/secrets.js";
export { transact } from "./web/store.js";
