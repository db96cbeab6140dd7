// Open-loop payments and reads for tests/cluster/guests/annalist.c. Every answer is checked.
import { randomUUID } from "node:crypto";
import net from "node:net";

const CONNECTIONS = 256;

/** @typedef {{ text: string, number: number, due: number, pays: boolean }} Errand */

/**
 * What the guest says of a payment.
 * @param {number} number
 */
function firstWord(number) {
  return (Math.imul(number ^ (number >>> 15), 0x2c1b3c6d) + 1) >>> 0;
}

function uuid7() {
  const stamp = Date.now().toString(16).padStart(12, "0");
  return `${stamp.slice(0, 8)}-${stamp.slice(8)}-7${randomUUID().slice(15)}`;
}

export class Load {
  /** In milliseconds, from when each request was due. @type {number[]} */
  #latencies = [];
  /** @type {Set<number>} */
  #unpaid = new Set();
  /** @type {{ socket: net.Socket, sent: Errand[] }[]} */
  #connections = [];
  #turn = 0;
  #refusals = 0;
  #open = 0;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;

  /**
   * @param {URL} url The guest's.
   * @param {{ payments: number, reads: number, ordinaryKeys: boolean, first: number }} options
   */
  constructor(url, options) {
    this.url = url;
    this.options = options;
    this.next = options.first;
    for (let at = 0; at < CONNECTIONS; at++) this.#connect(at);
    const began = performance.now();
    const rate = options.payments + options.reads;
    let sent = 0;
    this.#timer = setInterval(() => {
      for (; began + (1000 * sent) / rate <= performance.now(); sent++) {
        const pays = (this.next - options.first) * rate <= sent * options.payments;
        this.#begin(pays, began + (1000 * sent) / rate);
      }
    }, 1);
  }

  /** Of the answers since the last call. */
  takeFigures() {
    const sorted = Float64Array.from(this.#latencies.splice(0)).sort();
    const at = (/** @type {number} */ share) => sorted[Math.floor(share * (sorted.length - 1))]?.toFixed(1);
    const refusals = this.#refusals;
    this.#refusals = 0;
    return `${sorted.length} answers, p50 ${at(0.5)} p99 ${at(0.99)} max ${at(1)} ms, ${refusals} refusals`;
  }

  async stop() {
    clearInterval(this.#timer);
    while (this.#open > 0) await new Promise((resolve) => setTimeout(resolve, 10));
    for (const { socket } of this.#connections) socket.removeAllListeners("close").destroy();
  }

  /**
   * A read's age is drawn evenly over its orders of magnitude, so recent payments are the busiest.
   * @param {boolean} pays
   * @param {number} due
   */
  #begin(pays, due) {
    const paid = this.#unpaid.values().next().value ?? this.next;
    if (!pays && paid === 0) return;
    const number = pays ? this.next++ : paid - Math.ceil(paid ** Math.random());
    const key = this.options.ordinaryKeys ? randomUUID : uuid7;
    const start = pays
      ? `POST ${this.url.pathname}/pay/${number} HTTP/1.1\r\nIdempotency-Key: ${key()}\r\nContent-Length: 0`
      : `GET ${this.url.pathname}/payment/${number} HTTP/1.1`;
    if (pays) this.#unpaid.add(number);
    this.#open++;
    this.#send({ text: `${start}\r\nHost: ${this.url.host}\r\n\r\n`, number, due, pays });
  }

  /** @param {Errand} errand */
  #send(errand) {
    const { socket, sent } = this.#connections[this.#turn++ % CONNECTIONS];
    sent.push(errand);
    socket.write(errand.text);
  }

  /** @param {number} at */
  #connect(at) {
    const socket = net.connect({ host: this.url.hostname, port: Number(this.url.port), noDelay: true });
    /** @type {Errand[]} */
    const sent = [];
    this.#connections[at] = { socket, sent };
    let unread = "";
    socket.setEncoding("latin1").on("data", (text) => {
      unread += text;
      for (let end; (end = unread.indexOf("\r\n\r\n") + 4) >= 4; ) {
        const size = Number(/content-length: *(\d+)/i.exec(unread)?.[1]);
        if (unread.length < end + size) return;
        const errand = sent.shift();
        if (errand) this.#take(errand, Number(unread.slice(9, 12)), unread.slice(end, end + size));
        unread = unread.slice(end + size);
      }
    });
    socket.on("error", () => {});
    socket.on("close", () => {
      this.#connect(at);
      for (const errand of sent) this.#send(errand);
    });
  }

  /**
   * @param {Errand} errand
   * @param {number} status
   * @param {string} body
   */
  #take(errand, status, body) {
    if ([429, 503, 504].includes(status)) {
      this.#refusals++;
      setTimeout(() => this.#send(errand), 200 + 2000 * Math.random());
      return;
    }
    if (status !== 200 || Number(body) !== firstWord(errand.number)) {
      throw new Error(`wrong answer for payment ${errand.number}: ${status} ${body}`);
    }
    if (errand.pays) this.#unpaid.delete(errand.number);
    this.#open--;
    this.#latencies.push(performance.now() - errand.due);
  }
}
