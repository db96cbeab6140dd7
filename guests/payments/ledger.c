#include "payments/ledger.h"

#include <fcntl.h>
#include <stdbool.h>
#include <unistd.h>
#include <wasi/api.h>

#include "common/setting.h"

enum { kMebibyte = 1 << 20, kRandomChunk = 64 << 10 };

static Account* accounts;
static uint32_t account_count;

// A ring: payment N is at N modulo the capacity.
static Payment* payments;
static uint32_t payment_capacity;
static uint64_t last_payment;

static const char kSavedPath[] = "/data/ledger";
enum { kSavedFormat = 1 };

// In the file, followed by the accounts and the payments.
typedef struct {
  uint64_t format;
  uint64_t requests;
  uint64_t last_payment;
  uint32_t account_count;
  uint32_t payment_capacity;
} Saved;

static void allocate(uint32_t count, uint32_t capacity) {
  accounts = malloc(count * sizeof(Account));
  payments = malloc(capacity * sizeof(Payment));
  if (!accounts || !payments) give_up("ACCOUNTS and STATE_MIB", " need a larger --memory-mib\n");
  account_count = count;
  payment_capacity = capacity;
}

static bool load_all(int file, void* data, size_t size) {
  for (ssize_t done; size > 0; data = (char*)data + done, size -= done) {
    if ((done = read(file, data, size)) <= 0) return false;
  }
  return true;
}

static bool save_all(int file, const void* data, size_t size) {
  for (ssize_t done; size > 0; data = (const char*)data + done, size -= done) {
    if ((done = write(file, data, size)) <= 0) return false;
  }
  return true;
}

void ledger_save(uint64_t requests) {
  const Saved saved = {kSavedFormat, requests, last_payment, account_count, payment_capacity};
  const int file = open(kSavedPath, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (file < 0 || !save_all(file, &saved, sizeof saved) ||
      !save_all(file, accounts, account_count * sizeof(Account)) ||
      !save_all(file, payments, payment_capacity * sizeof(Payment)) || close(file) != 0) {
    give_up(kSavedPath, " cannot be written: it may need a larger --data-mib\n");
  }
}

// The file is out of date from the next request on, so no later start may find it.
static uint64_t load(int file) {
  Saved saved;
  if (!load_all(file, &saved, sizeof saved) || saved.format != kSavedFormat) {
    give_up(kSavedPath, " is not a ledger that this program can read\n");
  }
  allocate(saved.account_count, saved.payment_capacity);
  last_payment = saved.last_payment;
  if (!load_all(file, accounts, account_count * sizeof(Account)) ||
      !load_all(file, payments, payment_capacity * sizeof(Payment)) || close(file) != 0 ||
      unlink(kSavedPath) != 0) {
    give_up(kSavedPath, " is cut short\n");
  }
  return saved.requests;
}

uint64_t ledger_open(uint32_t count, uint64_t balance, uint32_t state_mib) {
  const int file = open(kSavedPath, O_RDONLY);
  if (file >= 0) return load(file);

  const size_t state_size = (size_t)state_mib * kMebibyte;
  allocate(count, state_size / sizeof(Payment));
  for (uint32_t i = 0; i < count; ++i) accounts[i] = (Account){.balance = balance};
  // Requests wait for this, and the host's generator is far cheaper than an interpreted one.
  for (size_t done = 0; done < state_size; done += kRandomChunk) {
    if (__wasi_random_get((uint8_t*)payments + done, kRandomChunk) != 0) abort();
  }
  return 0;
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
  // The oldest makes way. If it is still authorized, it expires.
  if (last_payment >= payment_capacity)
    ledger_advance(ledger_payment(last_payment - payment_capacity + 1), kVoided);
  *number = ++last_payment;
  payments[*number % payment_capacity] =
      (Payment){account - accounts, merchant - accounts, amount, kAuthorized};
  return kDone;
}

Outcome ledger_advance(Payment* payment, PaymentState next) {
  if (payment->state != (next == kRefunded ? kCaptured : kAuthorized)) return kWrongState;
  Account* account = &accounts[payment->account];
  Account* merchant = &accounts[payment->merchant];
  uint64_t* from = next == kRefunded ? &merchant->balance : &account->held;
  uint64_t* to = next == kCaptured ? &merchant->balance : &account->balance;
  const Outcome outcome = move(from, to, payment->amount);
  if (outcome == kDone) payment->state = next;
  return outcome;
}

uint64_t ledger_total(void) {
  uint64_t total = 0;
  for (uint32_t i = 0; i < account_count; ++i) total += accounts[i].balance + accounts[i].held;
  return total;
}
