// How `tercet cp` finds its way to a guest's files.
#pragma once

#include <string>

#include "common/base/fields.h"

namespace tercet::api {

struct FileTicket {
  std::string url;     // Of a gateway's port for clients. Each FileOrder is posted there,
  std::string ticket;  // with this as its bearer token.

  TERCET_FIELDS(url, ticket)
};

}  // namespace tercet::api
