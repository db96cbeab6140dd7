// The File API's Blob and File. A blob is one array of bytes that never changes.
import { runtime } from "./runtime.js";

const NO_BYTES = new Uint8Array(0);

/** @param {unknown} value */
export const textOf = (value) => `${value}`.toWellFormed();

/** @param {string} type */
const normalType = (type) => (/[^ -~]/.test(type) ? "" : type.toLowerCase());

/** Rounds half to even, as Web IDL's [Clamp] does. @param {any} value */
function positionOf(value) {
  const number = +value;
  const rounded = Math.round(number);
  return rounded - number === 0.5 && rounded % 2 ? rounded - 1 : rounded || 0;
}

/** Its own bytes, which must not be changed. Undefined for anything but a blob. @type {(value: unknown) => Uint8Array<ArrayBuffer> | undefined} */
export let bytesOfBlob;

/** @param {any} part @param {string} endings @returns {Uint8Array} */
function bytesOfPart(part, endings) {
  if (typeof part === "string") return new Uint8Array(runtime.encode(endings === "native" ? part.replace(/\r\n?/g, "\n") : part));
  if (!ArrayBuffer.isView(part)) return bytesOfBlob(part) ?? (part.byteLength ? new Uint8Array(part) : NO_BYTES);
  return part.buffer.byteLength ? new Uint8Array(part.buffer, part.byteOffset, part.byteLength) : NO_BYTES;
}

/** @param {any} parts */
function listOf(parts) {
  if (Object(parts) !== parts) throw new TypeError("A blob's parts must be a list");
  const list = [];
  for (const part of parts) list.push(part instanceof ArrayBuffer || ArrayBuffer.isView(part) || bytesOfBlob(part) ? part : `${part}`);
  return list;
}

export class Blob {
  #bytes;
  #type;

  /** @param {unknown} parts @param {any} [options] */
  constructor(parts = [], options = undefined) {
    const list = listOf(parts);
    if (Object((options ??= {})) !== options) throw new TypeError("The options must be an object");
    const { endings: wanted = "transparent" } = options;
    const endings = `${wanted}`;
    if (endings !== "transparent" && endings !== "native") throw new TypeError(`A blob's endings cannot be "${endings}"`);
    const { type = "" } = options;
    this.#type = normalType(`${type}`);
    this.#bytes = runtime.joinBytes(list.map((part) => bytesOfPart(part, endings)));
  }

  static {
    bytesOfBlob = (value) => (typeof value === "object" && value !== null && #bytes in value ? value.#bytes : undefined);
  }

  get size() {
    return this.#bytes.length;
  }

  get type() {
    return this.#type;
  }

  slice(start = 0, end = Infinity, type = "") {
    const bytes = this.#bytes.subarray(positionOf(start), positionOf(end));
    const slice = new Blob([], { type });
    slice.#bytes = bytes;
    return slice;
  }

  async text() {
    return runtime.decode(this.#bytes.slice().buffer);
  }

  async arrayBuffer() {
    return this.#bytes.slice().buffer;
  }

  async bytes() {
    return this.#bytes.slice();
  }

  stream() {
    return runtime.streamOf(this.#bytes.slice().buffer);
  }
}

export class File extends Blob {
  #name;
  #lastModified;

  /** @param {unknown} parts @param {unknown} name @param {any} [options] */
  constructor(parts, name, options = undefined) {
    if (arguments.length < 2) throw new TypeError("A file needs its parts and a name");
    super(parts ?? null, options);
    this.#name = textOf(name);
    const { lastModified = Date.now() } = options ?? {};
    this.#lastModified = +lastModified || 0;
  }

  get name() {
    return this.#name;
  }

  get lastModified() {
    return this.#lastModified;
  }
}
