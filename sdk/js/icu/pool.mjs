/**
 * Stores equal items once.
 * @template T
 */
export class Pool {
  /** @type {T[]} */
  items = [];
  /** @type {Map<string, number>} */
  #indexes = new Map();

  /** Returns its index. @param {T} item */
  add(item) {
    const key = JSON.stringify(item);
    const index = this.#indexes.get(key) ?? this.items.push(item) - 1;
    this.#indexes.set(key, index);
    return index;
  }
}
