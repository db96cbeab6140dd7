// The library behind streams.js.
import { ReadableStream } from "web-streams-polyfill";

export * from "web-streams-polyfill";

// The package is written for engines that have no async generators, so its iterators lack their prototype.
const { getPrototypeOf, setPrototypeOf } = Object;
setPrototypeOf(getPrototypeOf(new ReadableStream().values()), getPrototypeOf(getPrototypeOf(async function* () {}.prototype)));
