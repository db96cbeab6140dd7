// Each is defined in the file of its name, and listed in main.cpp.
#pragma once

#include "cli/command.h"

namespace tercet::cli {

// Running a cluster.

// Using one.
void add_stop(Command root);

// Without a cluster.
void add_run(Command root);
void add_plan(Command root);

// Measuring.

}  // namespace tercet::cli
