// The console, which writes to the guest's log.
import { native, unnoted } from "./native.js";

function describe(value) {
  if (value instanceof Error) return `${value}\n${value.stack ?? ""}`.trimEnd();
  if (typeof value !== "object") return String(value);
  try {
    return JSON.stringify(value, (_, inner) => {
      if (typeof inner === "bigint") return `${inner}n`;
      return inner instanceof Map || inner instanceof Set ? [...inner] : inner;
    });
  } catch {
    return "[an object that holds itself]";
  }
}

function log(...values) {
  if (typeof values[0] === "string" && values.length > 1) {
    const rest = values.splice(1);
    values[0] = values[0].replace(unnoted(/%[sdifoO]/g), (mark) => (rest.length ? describe(rest.shift()) : mark));
    values.push(...rest);
  }
  native.log(`${values.map(describe).join(" ")}\n`);
}

export const console = { __proto__: {}, log, debug: log, info: log, warn: log, error: log };

export const reportError = (error) => log("Uncaught", error);
