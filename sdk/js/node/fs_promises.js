// The same as promises. Files are in memory, so each has settled by the time that it is returned,
// unless its content comes in parts.
import { isBytes, native } from "../web/native.js";
import * as fs from "./fs.js";

const promised = (operation) => async (...parameters) => operation(...parameters);

async function gather(parts) {
  const all = [];
  for await (const part of parts) all.push(new Uint8Array(native.encode(fs.contentOf(part))));
  const whole = new Uint8Array(all.reduce((size, part) => size + part.length, 0));
  all.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}

const hasParts = (data) => typeof data === "object" && !isBytes(data) && (data?.[Symbol.asyncIterator] || data?.[Symbol.iterator]);
const writing = (operation) => async (path, data, options) => operation(path, hasParts(data) ? await gather(data) : data, options);

export const appendFile = writing(fs.appendFileSync);
export const mkdir = promised(fs.mkdirSync);
export const readdir = promised(fs.readdirSync);
export const readFile = promised(fs.readFileSync);
export const rename = promised(fs.renameSync);
export const rm = promised(fs.rmSync);
export const rmdir = promised(fs.rmdirSync);
export const stat = promised(fs.statSync);
export const unlink = promised(fs.unlinkSync);
export const writeFile = writing(fs.writeFileSync);

export default { appendFile, mkdir, readdir, readFile, rename, rm, rmdir, stat, unlink, writeFile };
