// Each is defined in the file of its name, and listed in tools/cli/main.cpp.
#pragma once

#include "cluster/api/usage.h"
#include "tools/command/command.h"

namespace tercet::cli {

void add_deploy(Command root);
void add_upgrade(Command root);
void add_backup(Command root);
void add_restore(Command root);
void add_calls(Command root);
void add_file_commands(Command root);
void add_stop(Command root);
void add_logs(Command root);
void add_usage(Command root);
// One line, if the schedule has lately held any of its replies or calls.
void print_holds(const std::string& guest, const api::UsageView& usage);
// How far its feed is behind and why, if it has one.
void print_feed(const std::string& guest, const api::UsageView& usage);
void add_caller_token(Command root);
void add_secret(Command root);
void add_new(Command root);
void add_run(Command root);

}  // namespace tercet::cli
