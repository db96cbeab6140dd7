// The console, which writes to the guest's log. Plain data is written as JSON. Whatever JSON would
// lose, such as an error's cause or a NaN, is written too, since the log may be its only record.
import { native, unnoted } from "./native.js";

const DEEPEST = 32;
const MOST_BYTES = 100;

// Of an error, Node prints these too, though they are not enumerable.
const HIDDEN_MEMBERS = ["cause", "errors"];
// What these classes keep in private.
const MEMBERS = { Request: ["method", "url", "headers"], Response: ["status", "url", "headers"], Blob: ["size", "type"], File: ["name", "size", "type"] };
const LISTS = ["Map", "Set", "Headers", "URLSearchParams", "FormData"];

function membersOf(object, names, outer) {
  const enumerable = Reflect.ownKeys(object).filter((name) => Object.prototype.propertyIsEnumerable.call(object, name));
  const members = [...new Set([...names, ...enumerable])].map((name) => `${inspect(name, outer)}:${inspect(object[name], outer)}`);
  return `{${members.join(",")}}`;
}

function inspectError(error, outer) {
  const members = membersOf(error, HIDDEN_MEMBERS.filter((name) => Object.hasOwn(error, name)), outer);
  return `${error}\n${error.stack ?? ""}`.trimEnd() + (members === "{}" ? "" : ` ${members}`);
}

function inspectObject(object, outer) {
  const tag = object[Symbol.toStringTag];
  const list = (items) => `[${Array.from(items, (item) => inspect(item, outer)).join(",")}]`;
  if (object instanceof Error) return inspectError(object, outer);
  if (object instanceof RegExp || (object instanceof Date && Number.isNaN(+object))) return String(object);
  if (typeof object.toJSON === "function") return inspect(object.toJSON(), outer);
  if (object instanceof Number || object instanceof String || object instanceof Boolean) return inspect(object.valueOf(), outer);
  if (Array.isArray(object) || LISTS.includes(tag)) return list(object);
  if (object instanceof ArrayBuffer || ArrayBuffer.isView(object)) {
    const items = "length" in object ? object : new Uint8Array(object.buffer ?? object, object.byteOffset, object.byteLength);
    return `${tag}(${items.length}) ${list(items.subarray(0, MOST_BYTES))}`;
  }
  const kind = object.constructor?.name ?? "Object";
  return (kind === "Object" ? "" : `${kind} `) + membersOf(object, MEMBERS[tag] ?? [], outer);
}

// `outer` are the objects that hold it.
function inspect(value, outer) {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[Function ${value.name}]`;
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
  if (outer.includes(value)) return "[Circular]";
  if (outer.length === DEEPEST) return "[Object]";
  try {
    return inspectObject(value, [...outer, value]);
  } catch {
    return "[an object that throws when it is read]";
  }
}

const describe = (value) => (typeof value === "string" || typeof value === "bigint" ? String(value) : inspect(value, []));

function log(...values) {
  if (typeof values[0] === "string" && values.length > 1) {
    const rest = values.splice(1);
    values[0] = values[0].replace(unnoted(/%[sdifjoO%]/g), (mark) => (mark === "%%" ? "%" : rest.length ? describe(rest.shift()) : mark));
    values.push(...rest);
  }
  native.log(`${values.map(describe).join(" ")}\n`);
}

export const console = { __proto__: {}, log, debug: log, info: log, warn: log, error: log };

export const reportError = (error) => log("Uncaught", error);
