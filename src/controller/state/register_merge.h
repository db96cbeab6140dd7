// Unites the records that two registers both have, where neither register is the later one.
#pragma once

#include "protocol/archive/register.h"

namespace tercet::controller {

// Gives `copy` the withdrawals and the packed records of both, and the later record of each
// succession. Of any other record, `copy` keeps its own.
// Requires: `copy` has been given the keys that only `other` had.
void unite_records(archive::RegisterCopy& copy, const archive::RegisterCopy& other);

}  // namespace tercet::controller
