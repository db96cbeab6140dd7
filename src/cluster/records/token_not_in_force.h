// How the leader's refusal begins when a change of a callers' token only lacks a gateway's word.
#pragma once

#include <string_view>

namespace tercet::cluster {

constexpr std::string_view kTokenIsOnlyStored = "the change is stored, but";

}  // namespace tercet::cluster
