// The verbs that restore guests, and a whole site, from the archive.

#pragma once

#include "controller/main/guest_verbs.h"

namespace tercet::controller {

// A restore counts, and is answered, as one of the deployments of `guests`.
void serve_archive_verbs(ManagementApi& api, GuestVerbs& guests);

}  // namespace tercet::controller
