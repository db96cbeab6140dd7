// What a program can import from "tercet".
export { transact } from "./web/store.js";
