// Mends of the language's library that need no change to QuickJS. ../mends.mjs has those that do.
import "../language/from_async.js";
import "../language/iterator_helpers.js";

// QuickJS's own gives a negative number for many: BigInt.asUintN(64, -1n) is -1n.
const { asIntN } = BigInt;
BigInt.asUintN = {
  asUintN(bits, value) {
    const signed = asIntN(bits, value);
    return signed < 0n ? signed + (1n << BigInt(Math.trunc(bits))) : signed;
  },
}.asUintN;

// Node names the zone.
for (const name of ["toString", "toTimeString"]) {
  const plain = Date.prototype[name];
  Date.prototype[name] = { [name]() { return plain.call(this).replace("GMT+0000", "$& (Coordinated Universal Time)"); } }[name];
}

// QuickJS's own wraps a promise in another, which settles later.
const { resolve, reject } = Promise;
Promise.try = {
  try(callback, ...parameters) {
    if (Object(this) !== this) throw new TypeError("not an object");
    let result;
    try {
      result = callback(...parameters);
    } catch (error) {
      return reject.call(this, error);
    }
    return resolve.call(this, result);
  },
}.try;

// Node has no immutable buffers, and QuickJS drops a write to one with no error.
for (const name of ["immutable", "sliceToImmutable", "transferToImmutable"]) delete ArrayBuffer.prototype[name];

for (const name of ["name", "message", "code"]) Object.defineProperty(DOMException.prototype, name, { enumerable: true });
