// Serves the live page, whose files are in src/node/assets/page.
#pragma once

#include "node/core/router.h"

namespace tercet::controller {

// Answers with the file that `exchange.name` names.
void send_page_file(const node::Exchange& exchange);

}  // namespace tercet::controller
