// A constant Response that is given in a guest's stead, in the form of platform/http/problem.h.
#pragma once

#include "common/model/exchange.h"

#define TERCET_PROBLEM(status, title, type, detail)                            \
  {                                                                            \
    status, "Content-Type: application/problem+json\r\n",                      \
        R"({"title":")" title R"(","status":)" #status R"(,"detail":")" detail \
        R"(","error":{"type":")" type R"(","message":")" detail "\"}}\n"       \
  }
