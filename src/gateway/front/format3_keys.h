// What Front does for a guest that is still in format 3: see common/model/format3_checked_key.h.
#pragma once

#include "gateway/front/front.h"

namespace tercet::front::format3 {

// The key of an input whose callers' token was checked. `headers` still have that token.
Bytes checked_key(const Directory::Here& guest, ByteView key, ByteView token, ByteView headers);
// True if the reply tells a guest's secret. It is then for no client, who must try again.
bool take_told_seed(const Reply& reply);

}  // namespace tercet::front::format3
