// FormData to and from a body of the type multipart/form-data.
import { MIMEType } from "whatwg-mimetype";

import { Blob, File } from "./blob.js";
import { FormData } from "./form_data.js";
import { runtime } from "./runtime.js";

// A backslash is an ordinary character here, as in browsers and Node.
const PARAMETER = /\s*;\s*([\w*-]+)=(?:"([^"]*)"|([^\s";]+))/gy;

/** @param {string} text */
const withCrLf = (text) => text.replace(/\r\n?|\n/g, "\r\n");
/** @param {string} name */
const escapeName = (name) => name.replace(/[\r\n"]/g, encodeURIComponent);
/** @param {string} name */
const unescapeName = (name) => name.replace(/%0D|%0A|%22/gi, decodeURIComponent);

/** The blob's type names the boundary. @param {FormData} form */
export function toMultipart(form) {
  // It must be secret, or a field's text could end its part and forge another.
  const boundary = `----formdata-${crypto.randomUUID()}`;
  const parts = [...form].flatMap(([name, value]) => {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name="${escapeName(withCrLf(name))}"`;
    if (typeof value === "string") return [`${head}\r\n\r\n${withCrLf(value)}\r\n`];
    return [`${head}; filename="${escapeName(value.name)}"\r\nContent-Type: ${value.type || "application/octet-stream"}\r\n\r\n`, value, "\r\n"];
  });
  return new Blob([...parts, `--${boundary}--\r\n`], { type: `multipart/form-data; boundary=${boundary}` });
}

/** @type {(why: string) => never} */
function refuse(why) {
  throw new TypeError(`The body is not a multipart form: ${why}`);
}

/** @param {string} disposition @returns {{name: string, fileName?: string}} */
function namesIn(disposition = "") {
  const parameters = new Map();
  const rest = disposition.replace(/^form-data/i, "").replace(PARAMETER, (whole, key, quoted, bare) => {
    if (parameters.has(key.toLowerCase())) return whole;
    parameters.set(key.toLowerCase(), bare ?? unescapeName(quoted));
    return "";
  });
  const encoded = parameters.get("filename*");
  const escaped = encoded?.match(/^utf-8'[^']*'(.*)/i)?.[1];
  if (rest || !parameters.has("name") || (encoded && !escaped)) refuse(`a part has the disposition "${disposition}"`);
  return { name: parameters.get("name"), fileName: escaped ? decodeURIComponent(escaped) : parameters.get("filename") };
}

/** @param {string} head @returns {Map<string, string>} */
function headersIn(head) {
  const headers = new Map();
  for (const line of head.split("\r\n").slice(1)) {
    const [, name, value] = line.match(/^([\w-]+):([^\r\n]*)$/) ?? refuse(`a part has the header "${line}"`);
    if (headers.has(name.toLowerCase())) refuse(`a part has two of ${name}`);
    headers.set(name.toLowerCase(), value.trim());
  }
  return headers;
}

/** @param {ArrayBuffer} body @param {string} boundary */
function* partsOf(body, boundary) {
  const { decode, indexOf } = runtime;
  const delimiter = `\r\n--${boundary}`;
  /** @param {string} wanted @param {number} from */
  const find = (wanted, from) => {
    const at = indexOf(body, wanted, from);
    return at < 0 ? refuse("it ends too soon") : at;
  };
  // The first delimiter needs no line break before it.
  let end = indexOf(body, delimiter.slice(2), 0) === 0 ? -2 : find(delimiter, 0);
  for (;;) {
    const start = end + delimiter.length;
    const next = decode(body.slice(start, start + 2));
    if (next === "--") return;
    const headEnd = find("\r\n\r\n", start);
    end = find(delimiter, start);
    if (next !== "\r\n" || end <= headEnd) refuse("a part has no headers");
    yield { headers: headersIn(decode(body.slice(start, headEnd))), content: body.slice(headEnd + 4, end) };
  }
}

/** @param {ArrayBuffer} body @param {string} type */
export function fromMultipart(body, type) {
  const form = new FormData();
  const boundary = MIMEType.parse(type)?.parameters.get("boundary") || refuse("its type names no boundary");
  for (const { headers, content } of partsOf(body, boundary)) {
    const { name, fileName } = namesIn(headers.get("content-disposition"));
    if (/base64/i.test(headers.get("content-transfer-encoding") ?? "")) refuse("a part is in base 64");
    const options = { type: headers.get("content-type") ?? "text/plain" };
    form.append(name, fileName === undefined ? runtime.decode(content) : new File([content], fileName, options));
  }
  return form;
}
