// The URL Standard's URL. Nearly every URL that a guest sees is in its normal form already, and is
// only cut into its parts. Any other, and any that is changed, goes to whatwg-url-minimum's parser.
import { urlLibrary } from "./libraries.js";
import { internal, native, unnoted } from "./native.js";
import { parseQuery, URLSearchParams } from "./search_params.js";

// It has the members of the parser's URL. `starts` says where its host, port, path and query begin.
class NormalUrl {
  constructor(href, starts) {
    this.href = href;
    this.starts = starts;
  }

  get origin() { return this.href.slice(0, this.starts[2]); }
  get protocol() { return this.href.slice(0, this.starts[0] - 2); }
  get username() { return ""; }
  get password() { return ""; }
  get host() { return this.href.slice(this.starts[0], this.starts[2]); }
  get hostname() { return this.href.slice(this.starts[0], this.starts[1]); }
  get port() { return this.href.slice(this.starts[1] + 1, this.starts[2]); }
  get pathname() { return this.href.slice(this.starts[2], this.starts[3]); }
  get search() { return this.href.slice(this.starts[3]); }
  get hash() { return ""; }

  // Only for a query that is escaped already.
  set search(query) { this.href = this.href.slice(0, this.starts[3]) + query; }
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
  #parts; // A NormalUrl, or the parser's URL.
  #searchParams = null;

  constructor(url, base = undefined) {
    url = `${url}`;
    const starts = base === undefined && native.cutIfNormal(url);
    this.#parts = starts ? new NormalUrl(url, starts) : parse(url, base === undefined ? base : `${base}`);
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
    if (this.#parts instanceof NormalUrl) this.#parts = parse(this.#parts.href);
    this.#parts[name] = value;
    if (this.#searchParams) this.#searchParams[internal].pairs = parseQuery(this.search.slice(1));
  }

  // It is escaped already, so a normal form stays one.
  #setQuery(query) {
    this.#parts.search = query && `?${query}`;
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
