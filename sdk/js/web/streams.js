// As much of ReadableStream as a body needs. Tercet moves whole messages, so nothing is in flight,
// and a source is pulled only for a reader that waits.
import { copyOf, isBytes } from "./native.js";

// The streams that have been read from, or cancelled.
const disturbed = new WeakSet();
export const isDisturbed = (stream) => disturbed.has(stream);

export class ReadableStream {
  #source;
  #controller;
  #started;
  #chunks = [];
  #reads = [];
  #ending = null; // Once it has closed or failed, what settles a read that finds no chunk.
  #isPulling = false;
  #hasPulledInVain = false;
  #isLocked = false;

  constructor(source = {}) {
    this.#source = source;
    const stream = this;
    this.#controller = {
      enqueue: (chunk) => {
        if (this.#ending) throw new TypeError("The stream has ended");
        this.#chunks.push(chunk);
        this.#hasPulledInVain = false;
        this.#advance();
      },
      close: () => this.#end((read) => read.resolve({ value: undefined, done: true })),
      error: (reason) => {
        this.#chunks = [];
        this.#end((read) => read.reject(reason));
      },
      get desiredSize() {
        return 1 - stream.#chunks.length;
      },
    };
    this.#started = source.start?.(this.#controller);
  }

  get locked() {
    return this.#isLocked;
  }

  getReader() {
    if (this.#isLocked) throw new TypeError("The stream already has a reader");
    this.#isLocked = true;
    return {
      read: () =>
        new Promise((resolve, reject) => {
          disturbed.add(this);
          this.#reads.push({ resolve, reject });
          this.#hasPulledInVain = false;
          this.#advance();
        }),
      cancel: (reason) => this.cancel(reason),
      releaseLock: () => void (this.#isLocked = false),
    };
  }

  async cancel(reason) {
    disturbed.add(this);
    this.#chunks = [];
    this.#controller.close();
    await this.#source.cancel?.(reason);
  }

  tee() {
    const all = chunksOf(this.getReader());
    const branchOf = (chunks) => new ReadableStream({
      async start(controller) {
        for (const chunk of await chunks) controller.enqueue(chunk);
        controller.close();
      },
    });
    // One branch's reader may write to its bytes.
    const copied = (chunk) => (chunk instanceof Uint8Array ? new Uint8Array(chunk) : chunk);
    const copies = all.then((chunks) => chunks.map(copied));
    return [branchOf(all), branchOf(copies)];
  }

  async *[Symbol.asyncIterator]() {
    const reader = this.getReader();
    let isLeftEarly = false;
    try {
      for (let read; !(read = await reader.read()).done; isLeftEarly = false) {
        isLeftEarly = true;
        yield read.value;
      }
    } finally {
      reader.releaseLock();
      if (isLeftEarly) await this.cancel();
    }
  }

  #end(ending) {
    this.#ending ??= ending;
    this.#advance();
  }

  #advance() {
    while (this.#reads.length && (this.#chunks.length || this.#ending)) {
      const read = this.#reads.shift();
      if (this.#chunks.length) read.resolve({ value: this.#chunks.shift(), done: false });
      else this.#ending(read);
    }
    if (this.#reads.length && !this.#isPulling && !this.#hasPulledInVain) this.#pull();
  }

  async #pull() {
    this.#isPulling = this.#hasPulledInVain = true;
    try {
      await this.#started;
      if (!this.#ending) await this.#source.pull?.(this.#controller);
    } catch (reason) {
      this.#controller.error(reason);
    }
    this.#isPulling = false;
    this.#advance();
  }
}

// The stream stays locked, or whoever reads it next would take it for an empty one.
async function chunksOf(reader) {
  const chunks = [];
  for (let read; !(read = await reader.read()).done; ) chunks.push(read.value);
  return chunks;
}

export function streamOf(buffer) {
  return new ReadableStream({
    start(controller) {
      if (buffer.byteLength) controller.enqueue(new Uint8Array(buffer));
      controller.close();
    },
  });
}

// All of its bytes, as one ArrayBuffer.
export async function drain(stream) {
  const chunks = await chunksOf(stream.getReader());
  if (!chunks.every(isBytes)) throw new TypeError("A body's chunks must be bytes");
  const whole = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.byteLength, 0));
  let at = 0;
  for (const chunk of chunks) {
    whole.set(new Uint8Array(copyOf(chunk)), at);
    at += chunk.byteLength;
  }
  return whole.buffer;
}
