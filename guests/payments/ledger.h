// The money. guests/payments/README.md gives the rules.
#pragma once

#include <stdint.h>

typedef enum {
  kDone,
  kUnknownPath,
  kWrongMethod,
  kMalformedBody,
  kUnknownAccount,
  kUnknownPayment,
  kWrongState,
  kInsufficientFunds,
} Outcome;

typedef enum { kAuthorized, kCaptured, kVoided, kRefunded } PaymentState;

typedef struct {
  uint64_t balance;
  uint64_t held;
} Account;

typedef struct {
  uint32_t account;
  uint32_t merchant;
  uint64_t amount : 62;
  uint64_t state : 2;
} Payment;

// The arguments are for a new ledger. One that the last program saved keeps its own. Returns how
// many requests it has taken.
uint64_t ledger_open(uint32_t accounts, uint64_t balance, uint32_t state_mib);
// For the next program. If it cannot, it ends the guest, and so the upgrade is undone.
void ledger_save(uint64_t requests);

// Null if there is none.
Account* ledger_account(uint64_t number);
Payment* ledger_payment(uint64_t number);

Outcome ledger_transfer(Account* from, Account* to, uint64_t amount);
Outcome ledger_authorize(Account* account, Account* merchant, uint64_t amount, uint64_t* number);
Outcome ledger_advance(Payment* payment, PaymentState next);
uint64_t ledger_total(void);
