// The money. docs/payments.md gives the rules.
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
  Account* account;
  Account* merchant;
  uint64_t amount : 62;
  uint64_t state : 2;
} Payment;

void ledger_open(uint32_t accounts, uint64_t balance, uint32_t state_mib);

// Null if there is none.
Account* ledger_account(uint64_t number);
Payment* ledger_payment(uint64_t number);

Outcome ledger_transfer(Account* from, Account* to, uint64_t amount);
Outcome ledger_authorize(Account* account, Account* merchant, uint64_t amount, uint64_t* number);
Outcome ledger_advance(Payment* payment, PaymentState next);
uint64_t ledger_total(void);
