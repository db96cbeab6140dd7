// The same as promises. Files are in memory, so each has settled by the time that it is returned.
import * as fs from "./fs.js";

const promised = (operation) => async (...parameters) => operation(...parameters);

export const appendFile = promised(fs.appendFileSync);
export const mkdir = promised(fs.mkdirSync);
export const readdir = promised(fs.readdirSync);
export const readFile = promised(fs.readFileSync);
export const rename = promised(fs.renameSync);
export const rm = promised(fs.rmSync);
export const rmdir = promised(fs.rmdirSync);
export const stat = promised(fs.statSync);
export const unlink = promised(fs.unlinkSync);
export const writeFile = promised(fs.writeFileSync);

export default { appendFile, mkdir, readdir, readFile, rename, rm, rmdir, stat, unlink, writeFile };
