// The URL Standard's URL, but that a host must be ASCII, and an IP address is left as written.
import { percentDecode, percentEncode } from "./encoding.js";
import { internal, native, unnoted } from "./native.js";
import { parseQuery, URLSearchParams } from "./search_params.js";

const DEFAULT_PORTS = new Map([["http", "80"], ["https", "443"], ["ws", "80"], ["wss", "443"], ["ftp", "21"]]);
const UNSAFE_IN = {
  opaque: unnoted(/[^ -~]+/g),
  fragment: unnoted(/[^!#-;=?-_a-~]+/g),
  query: unnoted(/[^!$-&(-;=?-~]+/g),
  path: unnoted(/[^!$-;=@-_a-z|~]+/g),
  user: unnoted(/[^!$-.0-9A-Z_a-z~]+/g),
};

// Each is null if it is absent.
const encodeQuery = (text) => (text === undefined ? null : percentEncode(text, UNSAFE_IN.query));
const encodeFragment = (text) => (text === undefined ? null : percentEncode(text, UNSAFE_IN.fragment));

function normalizePath(path) {
  const kept = [];
  const segments = path.split("/").slice(path.startsWith("/") ? 1 : 0);
  for (const [at, segment] of segments.entries()) {
    const dots = segment.length <= 6 ? segment.toLowerCase().replaceAll("%2e", ".") : "";
    if (dots === "..") kept.pop();
    if (dots !== "." && dots !== "..") kept.push(segment);
    else if (at === segments.length - 1) kept.push("");
  }
  return percentEncode(`/${kept.join("/")}`, UNSAFE_IN.path);
}

// With its brackets. The last two groups may be written as four decimal bytes.
function isIpv6(host) {
  const halves = host.slice(1, -1).replace(unnoted(/:((25[0-5]|(2[0-4]|1\d|[1-9]?)\d)(\.(?=\d)|$)){4}$/), ":0:0").split("::");
  const groups = halves.flatMap((half) => (half ? half.split(":") : []));
  const fits = halves.length === 1 ? groups.length === 8 : halves.length === 2 && groups.length < 8;
  return fits && host.endsWith("]") && groups.every((group) => unnoted(/^[\da-f]{1,4}$/i).test(group));
}

// A host that ends in a number must be an IPv4 address. That has up to four, and the last fills the bytes that are left.
function isNameOrIpv4(host) {
  if (!unnoted(/(^|\.)(\d+|0x[\da-f]*)\.?$/).test(host)) return true;
  // The guest's name is the host of each request's URL, and may be "shop-1.2".
  if (host === native.guestName.toLowerCase()) return true;
  const numbers = host.replace(unnoted(/\.$/), "").split(".").map((label) => {
    if (unnoted(/^0[0-7]*$/).test(label)) return parseInt(label, 8);
    return label === "0x" ? 0 : unnoted(/^([1-9]\d*|0x[\da-f]+)$/).test(label) ? Number(label) : NaN;
  });
  const last = numbers.pop();
  return numbers.length < 4 && numbers.every((number) => number < 256) && last < 256 ** (4 - numbers.length);
}

function parseAuthority(text, scheme) {
  const match = unnoted(/^(?:([^:]*)(?::(.*))?@)?(\[[\da-f:.]+\]|[^:@]*)(?::(\d*))?$/i).exec(text);
  if (!match || match[4] > 65535) return null;
  let [, username = "", password = "", hostname, port = ""] = match;
  const hasBrackets = hostname.startsWith("[");
  if (hasBrackets && !isIpv6(hostname)) return null;
  if (DEFAULT_PORTS.has(scheme)) {
    hostname = percentDecode(hostname).toLowerCase();
    if (!hasBrackets && !(unnoted(/^[\w!"$&'()*+,.;=`{}~-]+$/).test(hostname) && isNameOrIpv4(hostname))) return null;
  }
  port &&= String(Number(port));
  return {
    username: percentEncode(username, UNSAFE_IN.user),
    password: percentEncode(password, UNSAFE_IN.user),
    hostname,
    port: port === DEFAULT_PORTS.get(scheme) ? "" : port,
  };
}

const NO_AUTHORITY = { username: "", password: "", hostname: null, port: "" };
const isOpaque = (parts) => parts.hostname === null && !parts.path.startsWith("/");

// Null if it is not a URL.
function parse(input, base) {
  input = input.replace(unnoted(/^[\0- ]+|[\0- ]+$|[\t\n\r]/g), "");
  let [, scheme, rest, query, fragment] = unnoted(/^(?:([a-z][a-z\d+.-]*):)?([^?#]*)(?:\?([^#]*))?(?:#([^]*))?$/i).exec(input);
  scheme = scheme?.toLowerCase();
  if (scheme && !(scheme === base?.scheme && DEFAULT_PORTS.has(scheme))) base = null;
  scheme ??= base?.scheme;
  if (!scheme) return null;
  const isSpecial = DEFAULT_PORTS.has(scheme);
  if (isSpecial) rest = rest.replaceAll("\\", "/");
  const ends = { scheme, query: encodeQuery(query), fragment: encodeFragment(fragment) };

  if (rest.startsWith("//") || (isSpecial && !base)) {
    const [, text, path] = (isSpecial ? unnoted(/^\/*([^/]*)([^]*)$/) : unnoted(/^\/\/([^/]*)([^]*)$/)).exec(rest);
    const authority = parseAuthority(text, scheme);
    return authority && { ...authority, ...ends, path: path || isSpecial ? normalizePath(path) : "" };
  }
  if (!base) {
    const path = rest.startsWith("/") ? normalizePath(rest) : percentEncode(rest, UNSAFE_IN.opaque);
    return { ...NO_AUTHORITY, ...ends, path };
  }
  if (isOpaque(base) && !input.startsWith("#")) return null;
  if (!rest) return { ...base, ...ends, query: ends.query ?? base.query };
  const folder = rest.startsWith("/") ? "" : base.path.slice(0, base.path.lastIndexOf("/") + 1);
  return { ...base, ...ends, path: normalizePath(folder + rest) };
}

function parseAgainst(url, base) {
  if (base === undefined) return parse(`${url}`, null);
  const baseParts = parse(`${base}`, null);
  return baseParts && parse(`${url}`, baseParts);
}

export class URL {
  #parts;
  #searchParams = null;

  constructor(url, base) {
    this.#parts = parseAgainst(url, base);
    if (!this.#parts) throw new TypeError(`Invalid URL: ${url}`);
  }

  static canParse(url, base) {
    return parseAgainst(url, base) !== null;
  }

  get href() {
    const { username, password, hostname, path, query, fragment } = this.#parts;
    const user = password ? `${username}:${password}@` : username && `${username}@`;
    const authority = hostname === null ? "" : `//${user}${this.host}`;
    const ends = (query === null ? "" : `?${query}`) + (fragment === null ? "" : `#${fragment}`);
    return this.protocol + authority + path + ends;
  }

  set href(url) {
    this.#parts = new URL(url).#parts;
    this.#setQuery(this.#parts.query);
  }

  get origin() {
    return DEFAULT_PORTS.has(this.#parts.scheme) ? `${this.protocol}//${this.host}` : "null";
  }

  get protocol() {
    return `${this.#parts.scheme}:`;
  }

  set protocol(text) {
    const scheme = unnoted(/^([a-z][a-z\d+.-]*)(:|$)/).exec(`${text}`.toLowerCase())?.[1];
    if (!scheme || DEFAULT_PORTS.has(scheme) !== DEFAULT_PORTS.has(this.#parts.scheme)) return;
    this.#parts.scheme = scheme;
    this.#setHost(this.host);
  }

  get username() {
    return this.#parts.username;
  }

  set username(text) {
    if (this.hostname) this.#parts.username = percentEncode(`${text}`, UNSAFE_IN.user);
  }

  get password() {
    return this.#parts.password;
  }

  set password(text) {
    if (this.hostname) this.#parts.password = percentEncode(`${text}`, UNSAFE_IN.user);
  }

  get host() {
    return this.port ? `${this.hostname}:${this.port}` : this.hostname;
  }

  set host(text) {
    this.#setHost(unnoted(/:\d+$/).test(text) ? `${text}` : `${text}:${this.port}`);
  }

  get hostname() {
    return this.#parts.hostname ?? "";
  }

  set hostname(text) {
    this.#setHost(`${text}:${this.port}`);
  }

  get port() {
    return this.#parts.port;
  }

  set port(text) {
    this.#setHost(`${this.hostname}:${text}`);
  }

  get pathname() {
    return this.#parts.path;
  }

  set pathname(text) {
    if (!isOpaque(this.#parts)) this.#parts.path = normalizePath(`${text}`);
  }

  get search() {
    return this.#parts.query ? `?${this.#parts.query}` : "";
  }

  set search(text) {
    this.#setQuery(text === "" ? null : encodeQuery(`${text}`.replace(unnoted(/^\?/), "")));
  }

  get searchParams() {
    if (!this.#searchParams) {
      const parameters = (this.#searchParams = new URLSearchParams(this.search));
      parameters[internal].onChange = () => (this.#parts.query = `${parameters}` || null);
    }
    return this.#searchParams;
  }

  get hash() {
    return this.#parts.fragment ? `#${this.#parts.fragment}` : "";
  }

  set hash(text) {
    this.#parts.fragment = text === "" ? null : encodeFragment(`${text}`.replace(unnoted(/^#/), ""));
  }

  toString() {
    return this.href;
  }

  toJSON() {
    return this.href;
  }

  #setHost(text) {
    const authority = this.#parts.hostname === null ? null : parseAuthority(text, this.#parts.scheme);
    if (authority) Object.assign(this.#parts, { hostname: authority.hostname, port: authority.port });
  }

  #setQuery(query) {
    this.#parts.query = query;
    if (this.#searchParams) this.#searchParams[internal].pairs = parseQuery(query ?? "");
  }
}
