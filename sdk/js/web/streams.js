// Between bodies and streams. The streams themselves are web-streams-polyfill's.
import { isStream, streamLibrary } from "./libraries.js";
import { copyOf, isBytes, native } from "./native.js";

// Whether it has been read from, or cancelled. The standard gives no way to ask.
export const isDisturbed = (content) => isStream(content) && content._disturbed;

// It takes the buffer over.
export function streamOf(buffer) {
  return new (streamLibrary().ReadableStream)({
    type: "bytes",
    start(controller) {
      if (buffer.byteLength) controller.enqueue(new Uint8Array(buffer));
      controller.close();
    },
  });
}

// For a generator, or a package's own kind of stream.
export function streamFrom(iterable) {
  let iterator;
  return new (streamLibrary().ReadableStream)({
    async pull(controller) {
      const { value, done } = await (iterator ??= iterable[Symbol.asyncIterator]()).next();
      if (done) controller.close();
      else if (typeof value === "string") controller.enqueue(new Uint8Array(native.encode(value)));
      else controller.enqueue(isBytes(value) ? new Uint8Array(copyOf(value)) : value); // Its buffer may be used again.
    },
    cancel: (reason) => iterator?.return?.(reason),
  }, { highWaterMark: 0 });
}

// Two streams with the same bytes. The reader of one may write to its chunks, so the other has copies.
export function cloneStream(stream) {
  const [first, second] = stream.tee();
  const copying = (branch) => {
    const reader = branch.getReader();
    return new (streamLibrary().ReadableStream)({
      async pull(controller) {
        const { value, done } = await reader.read();
        if (done) controller.close();
        else controller.enqueue(value instanceof Uint8Array ? new Uint8Array(value) : value);
      },
      cancel: (reason) => reader.cancel(reason),
    }, { highWaterMark: 0 });
  };
  return [copying(first), copying(second)];
}

// All of its bytes, as one ArrayBuffer. The stream stays locked, or whoever reads it next would
// take it for an empty one.
export async function drain(stream) {
  const [reader, chunks] = [stream.getReader(), []];
  for (let read; !(read = await reader.read()).done; chunks.push(read.value)) {
    if (!(read.value instanceof Uint8Array)) throw new TypeError("A body's chunks must be Uint8Arrays");
  }
  return joinBytes(chunks).buffer;
}

export function joinBytes(chunks) {
  const whole = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.length, 0));
  chunks.reduce((at, chunk) => (whole.set(chunk, at), at + chunk.length), 0);
  return whole;
}
