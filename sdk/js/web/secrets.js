// The guest's secrets. Read one at each use, since `tercet secret set` changes it with no restart.
import { native } from "./native.js";

/** @type {(name: string) => string | undefined} */
export const secret = (name) => native.secret(name, true);

/** @type {(name: string) => Uint8Array | undefined} */
export function secretBytes(name) {
  const buffer = native.secret(name, false);
  return buffer && new Uint8Array(buffer);
}
