// The ledger of guests/payments/README.md, in one transaction.
// A method that fails throws a Refusal, and has changed nothing.
export class Refusal extends Error {
  constructor(status, code) {
    super(code);
    this.status = status;
  }
}

const [AUTHORIZED, CAPTURED, VOIDED, REFUNDED] = [0, 1, 2, 3];

function take(account, amount) {
  if (account.balance < amount) throw new Refusal(402, "insufficient_funds");
  account.balance -= amount;
}

export class Ledger {
  constructor(tx, settings) {
    this.tx = tx;
    this.settings = settings;
  }

  // Returns the settings of the first start, which may be this one.
  open() {
    const given = this.settings;
    const [accounts, balance, capacity] = this.#load("settings") ?? [given.accounts, given.balance, given.capacity];
    this.tx.put("settings", `${accounts},${balance},${capacity}`);
    return { accounts, balance, capacity };
  }

  count(key) {
    const count = (this.#load(key)?.[0] ?? 0) + 1;
    this.tx.put(key, `${count}`);
    return count;
  }

  transfer(from, to, amount) {
    const payer = this.balance(from);
    const payee = from === to ? payer : this.balance(to);
    take(payer, amount);
    payee.balance += amount;
    this.#saveAccount(from, payer);
    this.#saveAccount(to, payee);
    return { from_balance: payer.balance, to_balance: payee.balance };
  }

  authorize(account, merchant, amount) {
    this.#check(merchant);
    const payer = this.balance(account);
    take(payer, amount);
    payer.held += amount;
    this.#saveAccount(account, payer);
    const payment = this.count("payments");
    this.tx.put(`payment/${payment}`, `${AUTHORIZED},${account},${merchant},${amount}`);
    const oldest = payment - this.settings.capacity;
    if (oldest <= 0) return { payment, balance: payer.balance };
    // The oldest makes way. If it is still authorized, it expires.
    if (this.#load(`payment/${oldest}`)?.[0] === AUTHORIZED) this.void(oldest);
    this.tx.delete(`payment/${oldest}`);
    return { payment, balance: this.balance(account).balance };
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
    const stored = this.#load(`account/${account}`);
    return stored ? { balance: stored[0], held: stored[1] } : { balance: this.settings.balance, held: 0 };
  }

  total() {
    let total = this.settings.accounts * this.settings.balance;
    for (const key of this.tx.keys("account/")) {
      const [balance, held] = this.#load(key);
      total += balance + held - this.settings.balance;
    }
    return { total };
  }

  #advance(payment, before, after) {
    const stored = this.#load(`payment/${payment}`);
    if (!stored) throw new Refusal(404, "unknown_payment");
    const [state, account, merchant, amount] = stored;
    if (state !== before) throw new Refusal(409, "wrong_state");
    const payer = this.balance(account);
    const payee = account === merchant ? payer : this.balance(merchant);
    if (after === REFUNDED) take(payee, amount);
    else payer.held -= amount;
    (after === CAPTURED ? payee : payer).balance += amount;
    this.#saveAccount(account, payer);
    this.#saveAccount(merchant, payee);
    this.tx.put(`payment/${payment}`, `${after},${account},${merchant},${amount}`);
    return { balance: payer.balance, merchant_balance: payee.balance };
  }

  // Every value is numbers with commas between.
  #load(key) {
    const text = this.tx.get(key);
    return text && JSON.parse("[" + text + "]");
  }

  #saveAccount(account, { balance, held }) {
    this.tx.put(`account/${account}`, `${balance},${held}`);
  }

  #check(account) {
    if (!(account < this.settings.accounts)) throw new Refusal(404, "unknown_account");
  }
}
