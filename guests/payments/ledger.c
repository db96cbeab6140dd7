#include "payments/ledger.h"

#include <wasi/api.h>

#include "common/setting.h"

enum { kMebibyte = 1 << 20, kRandomChunk = 64 << 10 };

static Account* accounts;
static uint32_t account_count;

// A ring: payment N is at N modulo the capacity.
static Payment* payments;
static uint32_t payment_capacity;
static uint64_t last_payment;

void ledger_open(uint32_t count, uint64_t balance, uint32_t state_mib) {
  const size_t state_size = (size_t)state_mib * kMebibyte;
  accounts = malloc(count * sizeof(Account));
  payments = malloc(state_size);
  if (!accounts || !payments) give_up("ACCOUNTS and STATE_MIB", " need a larger --memory-mib\n");
  account_count = count;
  payment_capacity = state_size / sizeof(Payment);

  for (uint32_t i = 0; i < count; ++i) accounts[i] = (Account){.balance = balance};
  // Requests wait for this, and the host's generator is far cheaper than an interpreted one.
  for (size_t done = 0; done < state_size; done += kRandomChunk) {
    if (__wasi_random_get((uint8_t*)payments + done, kRandomChunk) != 0) abort();
  }
}

Account* ledger_account(uint64_t number) {
  return number < account_count ? &accounts[number] : NULL;
}

Payment* ledger_payment(uint64_t number) {
  if (number == 0 || number > last_payment) return NULL;
  return last_payment - number < payment_capacity ? &payments[number % payment_capacity] : NULL;
}

static Outcome move(uint64_t* from, uint64_t* to, uint64_t amount) {
  if (*from < amount) return kInsufficientFunds;
  *from -= amount;
  *to += amount;
  return kDone;
}

Outcome ledger_transfer(Account* from, Account* to, uint64_t amount) {
  return move(&from->balance, &to->balance, amount);
}

Outcome ledger_authorize(Account* account, Account* merchant, uint64_t amount, uint64_t* number) {
  const Outcome outcome = move(&account->balance, &account->held, amount);
  if (outcome != kDone) return outcome;
  *number = ++last_payment;
  payments[*number % payment_capacity] = (Payment){account, merchant, amount, kAuthorized};
  return kDone;
}

Outcome ledger_advance(Payment* payment, PaymentState next) {
  if (payment->state != (next == kRefunded ? kCaptured : kAuthorized)) return kWrongState;
  uint64_t* from = next == kRefunded ? &payment->merchant->balance : &payment->account->held;
  uint64_t* to = next == kCaptured ? &payment->merchant->balance : &payment->account->balance;
  const Outcome outcome = move(from, to, payment->amount);
  if (outcome == kDone) payment->state = next;
  return outcome;
}

uint64_t ledger_total(void) {
  uint64_t total = 0;
  for (uint32_t i = 0; i < account_count; ++i) total += accounts[i].balance + accounts[i].held;
  return total;
}
