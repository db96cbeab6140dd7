// Each is defined in the file of its name, and listed in main.cpp.
#pragma once

#include "tools/command/command.h"

namespace tercet::cli {

// Running a cluster.
void add_up(Command root);
void add_down(Command root);
void add_fleet(Command root);
void add_machine(Command root);
void add_host(Command root);
void add_gateway(Command root);
void add_controller(Command root);
void add_archiver(Command root);
void add_credentials(Command root);
void add_rotate(Command root);
void add_revoke(Command root);

// Using one.
void add_status(Command root);
void add_page(Command root);
void add_prometheus(Command root);
void add_quota(Command root);
void add_inject(Command root);
void add_drain(Command root);
void add_roll(Command root);
void add_move(Command root);
void add_recover(Command root);
void add_forget(Command root);
void add_discard(Command root);
void add_rebuild(Command root);
void add_token(Command root);
void add_history(Command root);

}  // namespace tercet::cli
