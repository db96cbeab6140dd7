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
    const all = chunksOf(this);
    const start = async (controller) => {
      for (const chunk of await all) controller.enqueue(chunk);
      controller.close();
    };
    return [new ReadableStream({ start }), new ReadableStream({ start })];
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

async function chunksOf(stream) {
  const chunks = [];
  for await (const chunk of stream) chunks.push(chunk);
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
  const chunks = await chunksOf(stream);
  if (!chunks.every(isBytes)) throw new TypeError("A body's chunks must be bytes");
  const whole = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.byteLength, 0));
  let at = 0;
  for (const chunk of chunks) {
    whole.set(new Uint8Array(copyOf(chunk)), at);
    at += chunk.byteLength;
  }
  return whole.buffer;
}
