// The ledger's tables, in SQLite on /data. Each request is one transaction.
#pragma once

#include <stdbool.h>
#include <stdint.h>

#include "payments/ledger.h"

// A ledger that is in /data already keeps its own accounts.
void store_open(uint32_t accounts, uint64_t balance, uint64_t payments_kept);

// Counts a request, and returns its `seq`.
uint64_t store_begin(void);
void store_commit(void);

// Each gives the two numbers of its reply in guests/payments/README.md. A failure changes nothing.
Outcome store_transfer(uint64_t from, uint64_t to, uint64_t amount, uint64_t reply[2]);
Outcome store_authorize(uint64_t account, uint64_t merchant, uint64_t amount, uint64_t reply[2]);
Outcome store_advance(uint64_t payment, PaymentState next, uint64_t reply[2]);
Outcome store_balance(uint64_t account, uint64_t reply[2]);
uint64_t store_total(void);
