// The ledger of docs/payments.md. A method that fails throws a Refusal, and has changed nothing.
export class Refusal extends Error {
  constructor(status, code) {
    super(code);
    this.status = status;
  }
}

const [AUTHORIZED, CAPTURED, VOIDED, REFUNDED] = [0, 1, 2, 3];
const PAYMENT_FIELDS = 4;

export class Ledger {
  // Payments are a ring of numbers and not objects, which the garbage collector would have to visit.
  constructor({ balances, held, payments, lastPayment }) {
    Object.assign(this, { balances, held, payments, lastPayment });
  }

  static open(accounts, balance, capacity) {
    return new Ledger({
      balances: new Float64Array(accounts).fill(balance),
      held: new Float64Array(accounts),
      payments: new Float64Array(capacity * PAYMENT_FIELDS),
      lastPayment: 0,
    });
  }

  transfer(from, to, amount) {
    this.#check(from);
    this.#check(to);
    this.#take(from, amount);
    this.balances[to] += amount;
    return { from_balance: this.balances[from], to_balance: this.balances[to] };
  }

  authorize(account, merchant, amount) {
    this.#check(account);
    this.#check(merchant);
    this.#take(account, amount);
    this.held[account] += amount;
    const payment = ++this.lastPayment;
    this.payments.set([AUTHORIZED, account, merchant, amount], this.#placeOf(payment));
    return { payment, balance: this.balances[account] };
  }

  capture(payment) {
    return this.#advance(payment, AUTHORIZED, CAPTURED);
  }

  void(payment) {
    return this.#advance(payment, AUTHORIZED, VOIDED);
  }

  refund(payment) {
    return this.#advance(payment, CAPTURED, REFUNDED);
  }

  balance(account) {
    this.#check(account);
    return { balance: this.balances[account], held: this.held[account] };
  }

  total() {
    const sum = (amounts) => amounts.reduce((a, b) => a + b);
    return { total: sum(this.balances) + sum(this.held) };
  }

  #advance(payment, before, after) {
    const { payments, balances } = this;
    const age = this.lastPayment - payment;
    if (payment === 0 || age < 0 || age >= payments.length / PAYMENT_FIELDS) {
      throw new Refusal(404, "unknown_payment");
    }
    const at = this.#placeOf(payment);
    if (payments[at] !== before) throw new Refusal(409, "wrong_state");
    const account = payments[at + 1];
    const merchant = payments[at + 2];
    const amount = payments[at + 3];
    if (after === REFUNDED) this.#take(merchant, amount);
    else this.held[account] -= amount;
    balances[after === CAPTURED ? merchant : account] += amount;
    payments[at] = after;
    return { balance: balances[account], merchant_balance: balances[merchant] };
  }

  #placeOf(payment) {
    return (payment * PAYMENT_FIELDS) % this.payments.length;
  }

  #check(account) {
    if (!(account < this.balances.length)) throw new Refusal(404, "unknown_account");
  }

  #take(account, amount) {
    if (this.balances[account] < amount) throw new Refusal(402, "insufficient_funds");
    this.balances[account] -= amount;
  }
}
