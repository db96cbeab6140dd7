// Node's functions on whole files, for the guest's /data. Where Node gives a Buffer, these give a
// Uint8Array. Text is always UTF-8.
import { copyOf, isBytes, native, unnoted } from "../web/native.js";

export function contentOf(data) {
  if (typeof data !== "string" && !isBytes(data)) throw new TypeError("A file's content must be a string or bytes");
  return isBytes(data) ? copyOf(data) : data;
}

export function readFileSync(path, options) {
  const encoding = typeof options === "string" ? options : options?.encoding;
  if (!encoding) return new Uint8Array(native.readFile(path));
  if (!unnoted(/^utf-?8$/i).test(encoding)) throw new RangeError(`Only UTF-8 is read, and not ${encoding}`);
  return native.decode(native.readFile(path), false, true);
}

export function writeFileSync(path, data, options) {
  const { flag = "w", encoding = "utf8" } = typeof options === "string" ? { encoding: options } : { ...options };
  if (!unnoted(/^[wa]s?\+?$/).test(flag) || !unnoted(/^utf-?8$/i).test(encoding)) {
    throw new RangeError("Only UTF-8 is written, and only with the flags w and a");
  }
  (flag[0] === "a" ? native.appendFile : native.writeFile)(path, contentOf(data));
}

export function appendFileSync(path, data, options) {
  writeFileSync(path, data, { ...(typeof options === "string" ? { encoding: options } : options), flag: options?.flag ?? "a" });
}

const dateOf = (milliseconds) => new Date(Math.round(milliseconds));

function refuseBirth() {
  throw new RangeError("A file's time of birth is not kept");
}

export function statSync(path) {
  const { isFolder, ...numbers } = native.describeFile(path);
  const dates = { atime: dateOf(numbers.atimeMs), mtime: dateOf(numbers.mtimeMs), ctime: dateOf(numbers.ctimeMs) };
  const stats = { ...numbers, ...dates, isFile: () => !isFolder, isDirectory: () => isFolder };
  return Object.defineProperties(stats, { birthtime: { get: refuseBirth }, birthtimeMs: { get: refuseBirth } });
}

export function existsSync(path) {
  try {
    return Boolean(statSync(path));
  } catch {
    return false;
  }
}

export function readdirSync(path, options) {
  if (options?.recursive || options?.withFileTypes) throw new RangeError("Only the names in one folder are listed");
  return native.listFolder(path).filter((name) => name !== "." && name !== "..").sort();
}

export function mkdirSync(path, { recursive = false } = {}) {
  if (recursive) {
    if (existsSync(path) && statSync(path).isDirectory()) return;
    const parent = path.replace(unnoted(/\/+[^/]+\/*$/), "");
    if (parent && parent !== path) mkdirSync(parent, { recursive });
  }
  native.makeFolder(path);
}

export function rmSync(path, { force = false, recursive = false } = {}) {
  if (force && !existsSync(path)) return;
  if (!recursive || statSync(path).isFile()) return unlinkSync(path);
  for (const name of readdirSync(path)) rmSync(`${path}/${name}`, { recursive });
  rmdirSync(path);
}

export const { rename: renameSync, removeFolder: rmdirSync, unlink: unlinkSync } = native;

export default {
  appendFileSync, existsSync, mkdirSync, readdirSync, readFileSync, renameSync, rmdirSync, rmSync,
  statSync, unlinkSync, writeFileSync,
};
