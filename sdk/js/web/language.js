// What JavaScript's library has gained since this release of QuickJS, and packages take for granted.
function define(owner, methods) {
  for (const [name, value] of Object.entries(methods)) {
    Object.defineProperty(owner, name, { value, writable: true, configurable: true });
  }
}

const indexed = {
  at(index) {
    index = Math.trunc(index) || 0;
    return this[index < 0 ? this.length + index : index];
  },
};

const lists = {
  ...indexed,
  findLastIndex(test, self) {
    let at = this.length - 1;
    while (at >= 0 && !test.call(self, this[at], at, this)) at--;
    return at;
  },
  findLast(test, self) {
    return this[this.findLastIndex(test, self)];
  },
  toReversed() {
    return this.slice().reverse();
  },
  toSorted(compare) {
    return this.slice().sort(compare);
  },
};

define(String.prototype, indexed);
define(Array.prototype, lists);
define(Object.getPrototypeOf(Uint8Array.prototype), lists);
define(Object, { hasOwn: (object, name) => Object.prototype.hasOwnProperty.call(object, name) });
define(Promise, {
  withResolvers() {
    const parts = {};
    parts.promise = new this((resolve, reject) => Object.assign(parts, { resolve, reject }));
    return parts;
  },
});
