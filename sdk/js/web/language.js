// Mends of the language's library that need no change to QuickJS. ../mends.mjs has those that do.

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
