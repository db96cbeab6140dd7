// The URL Standard's URL. Nearly every URL that a guest sees is in its normal form already, and is
// only cut into its parts. Any other, and any that is changed, goes to whatwg-url-minimum's parser.
import { urlLibrary } from "./libraries.js";
import { internal, native, unnoted } from "./native.js";
import { parseQuery, URLSearchParams } from "./search_params.js";

// Its host is a name in lower case that does not end in a number, or four plain bytes.
// No part needs escaping.
const NORMAL = unnoted(/^(https?:)\/\/(((?:[a-z\d-]+\.)*[a-z][a-z\d-]*|(?:(?:25[0-5]|(?:2[0-4]|1\d|[1-9]?)\d)(?:\.(?=\d)|(?=[:/]))){4})(?::([1-9]\d*))?)(\/[!$-;=@-[\]_a-z~]*)(\?[!$-&(-;=?-~]+)?$/);

function cutIfNormal(href) {
  const match = NORMAL.exec(href);
  if (!match) return null;
  const { 1: protocol, 2: host, 3: hostname, 4: port = "", 5: pathname, 6: search = "" } = match;
  if (port && (port > 65535 || port === "80" || port === "443")) return null;
  if (hostname.includes("xn--") || pathname.includes("/.") || pathname.includes("/%2")) return null;
  return { isNormal: true, href, origin: `${protocol}//${host}`, protocol, username: "", password: "", host, hostname, port, pathname, search, hash: "" };
}

// The guest's name is the host of each request's URL, but one like "shop-1.2" is no valid host. The
// parser gets such a name with a label after it.
const OWN_HOST = `//${native.guestName.toLowerCase()}`;
const LAST_LABEL = unnoted(/[./](\d+|0x[\da-f]*)\.?$/).test(OWN_HOST) ? ".tercet-guest" : "";
const AT_OWN_HOST = LAST_LABEL && unnoted(new RegExp(`^http:${RegExp.escape(OWN_HOST)}(?=[/?#]|$)`));
const forParser = (text) => (LAST_LABEL ? text?.replace(AT_OWN_HOST, `$&${LAST_LABEL}`) : text);

function parse(url, base) {
  try {
    const parsed = new (urlLibrary().URL)(forParser(url), forParser(base));
    // The parser would take "[::1.2.3.04]".
    if (parsed.hostname[0] === "[" && unnoted(/\[[\da-f:.]*([:.]0\d+\.|\.0\d+\])/i).test(url)) throw new TypeError();
    return parsed;
  } catch (error) {
    throw error instanceof TypeError ? Object.assign(new TypeError("Invalid URL"), { code: "ERR_INVALID_URL", input: url }) : error;
  }
}

export class URL {
  #parts; // Those of a normal form, or the parser's URL.
  #searchParams = null;

  constructor(url, base = undefined) {
    url = `${url}`;
    this.#parts = base === undefined ? (cutIfNormal(url) ?? parse(url)) : parse(url, `${base}`);
  }

  static parse(url, base = undefined) {
    try {
      return new URL(url, base);
    } catch (error) {
      if (error?.code !== "ERR_INVALID_URL") throw error;
      return null;
    }
  }

  static canParse(url, base = undefined) {
    return URL.parse(url, base) !== null;
  }

  get origin() {
    return this.#get("origin");
  }

  get searchParams() {
    if (!this.#searchParams) {
      const parameters = (this.#searchParams = new URLSearchParams(this.search));
      parameters[internal].onChange = () => this.#setQuery(`${parameters}`);
    }
    return this.#searchParams;
  }

  toString() {
    return this.#get("href");
  }

  toJSON() {
    return this.#get("href");
  }

  #get(name) {
    return LAST_LABEL ? this.#parts[name].replace(LAST_LABEL, "") : this.#parts[name];
  }

  #set(name, value) {
    if (this.#parts.isNormal) this.#parts = parse(this.#parts.href);
    this.#parts[name] = value;
    if (this.#searchParams) this.#searchParams[internal].pairs = parseQuery(this.search.slice(1));
  }

  // It is escaped already, so a normal form stays one.
  #setQuery(query) {
    const parts = this.#parts;
    parts.search = query && `?${query}`;
    if (parts.isNormal) parts.href = parts.origin + parts.pathname + parts.search;
  }

  static {
    for (const name of ["href", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash"]) {
      Object.defineProperty(this.prototype, name, {
        get() {
          return this.#get(name);
        },
        set(value) {
          this.#set(name, value);
        },
        enumerable: true,
        configurable: true,
      });
    }
  }
}
