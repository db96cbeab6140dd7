// Encoded instructions of every proposal, whether or not Tercet or wabt knows them.
#pragma once

#include <iterator>
#include <random>

#include "common/base/bytes.h"

namespace tercet::fuzz {

using Random = std::mt19937_64;

template <class Items>
const auto& one_of(const Items& items, Random& random) {
  return items[random() % std::size(items)];
}

// The byte that begins a value type, a heap type or a block's type.
char random_type(Random& random);
// An i32.const, of a number that is at some edge more often than not.
Bytes random_i32(Random& random);
// Any opcode, with immediates of the right shape if it is defined.
Bytes random_instruction(Random& random);
// An instruction with constants for its operands and a drop for its result: valid nearly anywhere.
Bytes random_statement(Random& random);

}  // namespace tercet::fuzz
