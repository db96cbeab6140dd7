// Mutates a module as a module: at the edges of instructions, in code and in constant expressions,
// and with the sizes of sections and bodies kept right, so that the parser reads on to the change.
#pragma once

#include "fuzz/random_instruction.h"

namespace tercet::fuzz {

// Now and then, and if `module` is no module at all, it starts from a seed instead.
Bytes mutate_module(Bytes module, Random& random);

}  // namespace tercet::fuzz
