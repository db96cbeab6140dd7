// As much of ReadableStream as a body needs. Tercet moves whole messages, so nothing is in flight,
// and a source is pulled only for a reader that waits.
import { copyOf, internal, isBytes, native } from "./native.js";
import { clearTimeout, setTimeout } from "./timers.js";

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
  #watchers = []; // Of `closed`. They are settled as such a read is.
  #isPulling = false;
  #hasPulledInVain = false;
  #reader = null;
  #supply = null; // The source's `start` or `pull`, while that runs.
  #supplied = 0; // How many chunks that one has given.
  #flaw = null; // How such a one failed, though the stream may have been closed by then.

  constructor(source = {}) {
    this.#source = source;
    const stream = this;
    this.#controller = {
      enqueue: (chunk) => {
        if (this.#ending) throw new TypeError("The stream has ended");
        this.#chunks.push(chunk);
        this.#supplied++;
        this.#hasPulledInVain = false;
        this.#advance();
      },
      close: () => this.#end((read) => read.resolve({ value: undefined, done: true })),
      error: (reason) => {
        if (this.#isAhead()) this.#flaw ??= { reason };
        // Until its last chunk has been read, a stream that was closed can still fail.
        if (this.#chunks.length) [this.#chunks, this.#ending] = [[], null];
        this.#end((read) => read.reject(reason));
      },
      get desiredSize() {
        return 1 - stream.#chunks.length;
      },
    };
    this.#started = this.#supplyBy(source.start);
  }

  get locked() {
    return this.#reader !== null;
  }

  getReader(options) {
    if (options?.mode !== undefined) throw new TypeError("There is only the default kind of reader");
    if (this.locked) throw new TypeError("The stream already has a reader");
    const released = () => new TypeError("The reader has been released");
    const ifHeld = (action) => (value) => (this.#reader === reader ? action(value) : Promise.reject(released()));
    const whenClosed = ifHeld(() => this.#whenClosed());
    let closed = null;
    const reader = {
      read: ifHeld(() =>
        new Promise((resolve, reject) => {
          disturbed.add(this);
          this.#reads.push({ resolve, reject });
          this.#hasPulledInVain = false;
          this.#advance();
        })),
      get closed() {
        // Its failure is no unhandled rejection.
        if (!closed) (closed = whenClosed()).catch(() => {});
        return closed;
      },
      cancel: ifHeld((reason) => this.#cancel(reason)),
      releaseLock: () => {
        if (this.#reader !== reader) return;
        this.#reader = null;
        if (!this.#watchers.length) closed = null;
        for (const read of [...this.#reads.splice(0), ...this.#watchers.splice(0)]) read.reject(released());
      },
      [internal]: { takeQueued: () => this.#chunks.splice(0), checkEnd: () => this.#checkEnd() },
    };
    return (this.#reader = reader);
  }

  async cancel(reason) {
    if (this.locked) throw new TypeError("The stream has a reader");
    await this.#cancel(reason);
  }

  tee() {
    const reader = this.getReader();
    const open = new Map(); // The controller of each branch that has not been cancelled, by its number.
    const reasons = [];
    let reading = null;
    const pass = async ({ value, done }) => {
      if (done) await reader[internal].checkEnd();
      reading = null;
      for (const [number, branch] of open) {
        // One branch's reader may write to its bytes.
        if (done) branch.close();
        else branch.enqueue(number && value instanceof Uint8Array ? new Uint8Array(value) : value);
      }
    };
    const fail = (reason) => open.forEach((branch) => branch.error(reason));
    reader.closed.catch(fail);
    return [0, 1].map((number) => new ReadableStream({
      start: (controller) => void open.set(number, controller),
      pull: () => (reading ??= reader.read().then(pass).catch(fail)),
      cancel: async (reason) => {
        open.delete(number);
        reasons[number] = reason;
        if (!open.size) await reader.cancel(reasons);
      },
    }));
  }

  [Symbol.asyncIterator](options) {
    return this.values(options);
  }

  async *values(options) {
    const reader = this.getReader();
    let isLeftEarly = false;
    try {
      for (let read; !(read = await reader.read()).done; isLeftEarly = false) {
        isLeftEarly = true;
        yield read.value;
      }
    } finally {
      reader.releaseLock();
      if (isLeftEarly && !options?.preventCancel) await this.cancel();
    }
  }

  #supplyBy(method) {
    [this.#supply, this.#supplied] = [true, 0];
    const done = () => void (this.#supply = null);
    const result = method?.call(this.#source, this.#controller);
    return result?.then ? (this.#supply = result.then(done, (reason) => (this.#controller.error(reason), done()))) : done();
  }

  // A source that closes in a `finally` does so before its failure is known. Node has read three of
  // its chunks by then, and fails if there are more. This runtime may have read them all.
  #isAhead() {
    return this.#supply && this.#supplied > 3;
  }

  async #checkEnd() {
    if (this.#isAhead()) {
      let timer;
      await Promise.race([this.#supply, new Promise((resolve) => (timer = setTimeout(resolve, 0)))]);
      clearTimeout(timer);
    }
    if (this.#flaw) throw this.#flaw.reason;
  }

  #whenClosed() {
    return new Promise((resolve, reject) => {
      this.#watchers.push({ resolve: () => resolve(), reject });
      this.#advance();
    });
  }

  async #cancel(reason) {
    disturbed.add(this);
    if (this.#ending && !this.#chunks.length) return this.#whenClosed();
    this.#chunks = [];
    this.#controller.close();
    await this.#source.cancel?.(reason);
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
    if (this.#ending && !this.#chunks.length) this.#watchers.splice(0).forEach(this.#ending);
    if (this.#reads.length && !this.#isPulling && !this.#hasPulledInVain) this.#pull();
  }

  async #pull() {
    this.#isPulling = this.#hasPulledInVain = true;
    try {
      await this.#started;
      if (!this.#ending) await this.#supplyBy(this.#source.pull);
    } catch (reason) {
      this.#controller.error(reason);
      this.#supply = null;
    }
    this.#isPulling = false;
    this.#advance();
  }
}

// The stream stays locked, or whoever reads it next would take it for an empty one.
async function chunksOf(reader) {
  const chunks = [];
  for (let read; !(read = await reader.read()).done; ) {
    chunks.push(read.value);
    for (const chunk of reader[internal].takeQueued()) chunks.push(chunk);
  }
  await reader[internal].checkEnd();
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

// For a generator, or a package's own kind of stream.
export function streamFrom(iterable) {
  let iterator;
  return new ReadableStream({
    async pull(controller) {
      const { value, done } = await (iterator ??= iterable[Symbol.asyncIterator]()).next();
      if (done) controller.close();
      else if (typeof value === "string") controller.enqueue(new Uint8Array(native.encode(value)));
      else controller.enqueue(isBytes(value) ? new Uint8Array(copyOf(value)) : value); // Its buffer may be used again.
    },
    cancel: (reason) => iterator?.return?.(reason),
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
