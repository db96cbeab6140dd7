// Payments that no crash or upgrade can lose or double. See docs/partners.md.
#pragma once

#include "tercet.h"

// POST /payments/ORDER, whose body goes to the bank.
void pay(const tercet_event* request);
// At each TERCET_TIMER event.
void book(void);
