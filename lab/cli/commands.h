// Each is defined in the file of its name, and listed in main.cpp.
#pragma once

#include "tools/command/command.h"

namespace tercet::cli {

void add_plan(Command root);
void add_bench(Command root);
void add_audit(Command root);
void add_leak(Command root);
void add_deadline(Command root);

}  // namespace tercet::cli
