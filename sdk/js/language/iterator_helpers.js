// Iterator's methods. QuickJS's own go on after an error, and close their source at the wrong times:
// leaving a loop over flatMap() may even give another value.
import { apply, checkedFunction, checkedObject, close, itemsOf, optionalMethod, sourceOf, sourceOfEither, step } from "./iteration.js";

/** @import { Source } from "./iteration.js" */

// The engine's own, which Iterator.zip() shares.
const HELPER_PROTOTYPE = Object.getPrototypeOf([].values().take(0));
const WRAPPER_PROTOTYPE = Object.getPrototypeOf(Iterator.from(/** @type {any} */ ({})));

// Lets a subclass put its private fields on an object that has another prototype.
class WithPrototype {
  /** @param {object} prototype */
  constructor(prototype) {
    return Object.create(prototype);
  }
}

class Helper extends WithPrototype {
  #generator;
  // A generator that has not started runs no code when it is ended, and so cannot close its source.
  #unreadSource;

  /** @param {Generator} generator @param {Source} [source] */
  constructor(generator, source) {
    super(HELPER_PROTOTYPE);
    this.#generator = generator;
    this.#unreadSource = source;
  }

  next() {
    this.#unreadSource = undefined;
    return this.#generator.next();
  }

  return() {
    const source = this.#unreadSource;
    this.#unreadSource = undefined;
    const result = this.#generator.return(undefined);
    if (source) close(source.iterator);
    return result;
  }
}

class Wrapper extends WithPrototype {
  #source;

  /** @param {Source} source */
  constructor(source) {
    super(WRAPPER_PROTOTYPE);
    this.#source = source;
  }

  next() {
    return apply(this.#source.next, this.#source.iterator, []);
  }

  return() {
    const method = optionalMethod(this.#source.iterator, "return");
    return method ? apply(method, this.#source.iterator, []) : { value: undefined, done: true };
  }
}

/** A bad argument closes the iterator. @template T @param {unknown} iterator @param {(value: any) => T} check @param {unknown} value */
function checkedArgument(iterator, check, value) {
  checkedObject(iterator);
  try {
    return check(value);
  } catch (error) {
    try {
      close(iterator);
    } catch {
      // The first error counts.
    }
    throw error;
  }
}

/** @param {any} value */
function checkedCount(value) {
  const count = Math.trunc(+value);
  if (count === Infinity || (count >= 0 && count <= Number.MAX_SAFE_INTEGER)) return count;
  throw new RangeError(`${count} is not a count`);
}

/** @type {<T>(iterator: unknown, check: (value: any) => T, value: unknown, generate: (source: Source, argument: T) => Generator) => Helper} */
function helperOf(iterator, check, value, generate) {
  const argument = checkedArgument(iterator, check, value);
  const source = sourceOf(iterator);
  return new Helper(generate(source, argument), source);
}

/** @type {(iterator: unknown, callback: unknown) => Iterable<any>} */
function itemsFor(iterator, callback) {
  checkedArgument(iterator, checkedFunction, callback);
  return itemsOf(sourceOf(iterator));
}

Object.assign(HELPER_PROTOTYPE, { next: Helper.prototype.next, return: Helper.prototype.return });
Object.assign(WRAPPER_PROTOTYPE, { next: Wrapper.prototype.next, return: Wrapper.prototype.return });

Object.assign(Iterator.prototype, /** @type {Record<string, (argument: any, ...rest: unknown[]) => unknown>} */ ({
  map(callback) {
    return helperOf(this, checkedFunction, callback, function* (source) {
      let index = 0;
      for (const item of itemsOf(source)) yield callback(item, index++);
    });
  },

  filter(callback) {
    return helperOf(this, checkedFunction, callback, function* (source) {
      let index = 0;
      for (const item of itemsOf(source)) if (callback(item, index++)) yield item;
    });
  },

  flatMap(callback) {
    return helperOf(this, checkedFunction, callback, function* (source) {
      let index = 0;
      for (const item of itemsOf(source)) {
        for (const inner of itemsOf(sourceOfEither(checkedObject(callback(item, index++))))) yield inner;
      }
    });
  },

  take(limit) {
    return helperOf(this, checkedCount, limit, function* (source, count) {
      if (count === 0) return void close(source.iterator);
      for (const item of itemsOf(source)) {
        yield item;
        if (--count === 0) return;
      }
    });
  },

  drop(limit) {
    return helperOf(this, checkedCount, limit, function* (source, count) {
      for (; count > 0; count--) if (step(source).done) return;
      for (const item of itemsOf(source)) yield item;
    });
  },

  every(callback) {
    let index = 0;
    for (const item of itemsFor(this, callback)) if (!callback(item, index++)) return false;
    return true;
  },

  some(callback) {
    let index = 0;
    for (const item of itemsFor(this, callback)) if (callback(item, index++)) return true;
    return false;
  },

  find(callback) {
    let index = 0;
    for (const item of itemsFor(this, callback)) if (callback(item, index++)) return item;
  },

  forEach(callback) {
    let index = 0;
    for (const item of itemsFor(this, callback)) callback(item, index++);
  },

  reduce(callback, ...initial) {
    let index = 0;
    let result = initial[0];
    for (const item of itemsFor(this, callback)) {
      result = index || initial.length ? callback(result, item, index) : item;
      index++;
    }
    if (!index && !initial.length) throw new TypeError("An empty iterator needs an initial value");
    return result;
  },
}));

Object.assign(Iterator, {
  /** @param {unknown} value */
  from(value) {
    const source = sourceOfEither(typeof value === "string" ? value : checkedObject(value));
    return source.iterator instanceof Iterator ? source.iterator : new Wrapper(source);
  },

  /** @param {unknown[]} iterables */
  concat(...iterables) {
    const methods = iterables.map((iterable) => checkedFunction(checkedObject(iterable)[Symbol.iterator]));
    return new Helper((function* () {
      for (let at = 0; at < methods.length; at++) {
        for (const item of itemsOf(sourceOf(apply(methods[at], iterables[at], [])))) yield item;
      }
    })());
  },
});
