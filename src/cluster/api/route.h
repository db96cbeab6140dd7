// A route of an admin port, and who may use it.
#pragma once

namespace tercet::api {

// The operator may use every route. For viewers, see tokens.h.
enum class Audience { kOperator, kTenantsToo, kViewersToo, kTenantsAndViewersToo };

enum class BodySize { kShort, kUpload };  // An upload may be as large as the port allows.

struct AdminRoute {
  const char* method;
  const char* pattern;  // One segment may be *, which stands for a name.
  Audience audience = Audience::kOperator;
  BodySize body_size = BodySize::kShort;
};

}  // namespace tercet::api
