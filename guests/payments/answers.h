// The status of each outcome, and the field that names it.
#pragma once

#include <stddef.h>

#include "payments/ledger.h"

static const struct {
  int status;
  const char* error;
} kAnswers[] = {
    [kDone] = {200, NULL},
    [kUnknownPath] = {404, ",\"error\":\"unknown_path\""},
    [kWrongMethod] = {405, ",\"error\":\"wrong_method\""},
    [kMalformedBody] = {400, ",\"error\":\"malformed_body\""},
    [kUnknownAccount] = {404, ",\"error\":\"unknown_account\""},
    [kUnknownPayment] = {404, ",\"error\":\"unknown_payment\""},
    [kWrongState] = {409, ",\"error\":\"wrong_state\""},
    [kInsufficientFunds] = {402, ",\"error\":\"insufficient_funds\""},
};
