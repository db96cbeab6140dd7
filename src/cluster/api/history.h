// The history of who did what, as the management API gives it. See common/model/action.h.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/fields.h"

namespace tercet::api {

struct BookView {
  std::string name;
  uint64_t first_page = 0;
  uint64_t last_page = 0;

  TERCET_FIELDS(name, first_page, last_page)
};

struct ActionView {
  std::string at;  // When it was asked for: UTC, in milliseconds, as in RFC 3339.
  std::string by;  // "operator", or "tenant NAME".
  std::string token;
  std::string action;
  std::string subject;
  std::string tenant;
  std::string detail;
  std::string book;
  uint64_t number = 0;  // In that book.

  TERCET_FIELDS(at, by, token, action, subject, tenant, detail, book, number)
};

// A step of `tercet rotate`, which changes files and nothing in etcd.
struct RotationNote {
  std::string subject;
  std::string detail;

  TERCET_FIELDS(subject, detail)
};

}  // namespace tercet::api
